#include "cluster/protocol/cut_search.h"

#include <algorithm>
#include <tuple>

namespace simclock::cluster {
namespace {

// An end has a connection for each of its callers, so they take turns.
constexpr size_t kCallersAtOnce = 8;
// A call across a cut lasts half a timeout. So ever more may call at once, and all after this part of a timeout.
constexpr int kTurnTakingsInATimeout = 8;

}  // namespace

CutSearch::CutSearch(ProtocolIo& io, Roster& roster, Epoch epoch, Hosts ends, WallTime now, Duration host_timeout)
    : io_(io),
      roster_(roster),
      epoch_(epoch),
      ends_(std::move(ends)),
      host_timeout_(host_timeout),
      began_(now),
      unasked_(roster.connected()) {
  std::erase_if(unasked_, [this](HostId host) { return ends_.contains(host); });
  advance(now);
}

// By the loss of an end.
bool CutSearch::is_explained() const { return !std::ranges::includes(roster_.connected(), ends_); }

void CutSearch::ask_more(WallTime now) {
  const double share = kTurnTakingsInATimeout * in_seconds(now - began_) / in_seconds(host_timeout_);
  while (!unasked_.empty() && asked_.size() < std::max<size_t>(kCallersAtOnce, share * roster_.connected().size())) {
    if (const HostId host = unasked_.extract(unasked_.begin()).value(); roster_.is_connected(host)) {
      asked_.insert(host);
      io_.send(host, {epoch_, Probe{ends_}});
      deadline_ = now + host_timeout_;
    }
  }
}

bool CutSearch::advance(WallTime now) {
  if (is_explained()) {
    return true;
  }
  std::erase_if(asked_, [this](HostId host) { return unreached_.contains(host) || !roster_.is_connected(host); });
  ask_more(now);
  return asked_.empty() || now >= deadline_;
}

void CutSearch::conclude() {
  std::erase_if(unreached_, [this](const auto& each) { return !roster_.is_connected(each.first); });
  // Either end may then be to blame, and the roster's count of cuts decides.
  if (is_explained() || std::ranges::all_of(unreached_, [](const auto& each) { return each.second.empty(); })) {
    return;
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
}

}  // namespace simclock::cluster
