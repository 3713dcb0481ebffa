#include "cluster/protocol/cut_search.h"

#include <algorithm>
#include <tuple>

namespace simclock::cluster {

CutSearch::CutSearch(ProtocolIo& io, Roster& roster, Epoch epoch, Hosts ends, WallTime deadline)
    : roster_(roster), ends_(std::move(ends)), deadline_(deadline), asked_(roster.connected()) {
  std::erase_if(asked_, [this](HostId host) { return ends_.contains(host); });
  for (const HostId host : std::ranges::includes(roster.connected(), ends_) ? asked_ : Hosts{}) {
    io.send(host, {epoch, Probe{ends_}});
  }
}

bool CutSearch::conclude(WallTime now) {
  // The loss of an end explains the cut.
  if (!std::ranges::includes(roster_.connected(), ends_)) {
    return true;
  }
  std::erase_if(asked_, [this](HostId host) { return unreached_.contains(host) || !roster_.is_connected(host); });
  if (!asked_.empty() && now < deadline_) {
    return false;
  }
  std::erase_if(unreached_, [this](const auto& each) { return !roster_.is_connected(each.first); });
  // Either end may then be to blame, and the roster's count of cuts decides.
  if (std::ranges::all_of(unreached_, [](const auto& each) { return each.second.empty(); })) {
    return true;
  }
  // Each side is known by one of its hosts: an end, or the first that reaches neither.
  std::map<HostId, Hosts> sides;
  std::optional<HostId> third;
  for (const auto& [host, unreached] : unreached_) {
    for (const HostId end : ends_) {
      sides[end].insert({end, unreached.contains(end) ? end : host});
    }
    if (unreached == ends_) {
      sides[third.emplace(third.value_or(host))].insert(host);
    }
  }
  const auto merit = [this](const auto& side) {
    const bool can_run = std::ranges::any_of(side.second, [this](HostId host) { return !roster_.of(host).is_unlike; });
    return std::tuple(can_run, side.second.size(), ~*side.second.begin());
  };
  const auto [anchor, side] = *std::ranges::max_element(sides, {}, merit);
  for (const HostId host : roster_.connected()) {
    roster_.of(host).apart_from = side.contains(host) ? std::nullopt : std::optional(anchor);
  }
  return true;
}

}  // namespace simclock::cluster
