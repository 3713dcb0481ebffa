#include "cluster/protocol/roster.h"

#include <algorithm>

namespace simclock::cluster {
namespace {

constexpr Duration kFirstProbation = 250ms;
// Long enough for a host to have been tried again, which takes a checkpoint.
constexpr Duration kTimeToForgive = 2min;

}  // namespace

void Roster::connect(HostId host, uint32_t machine, WallTime now) {
  connected_.insert(host);
  silent_.erase(host);
  entries_[host].machine = machine;
  heard(host, now);
}

void Roster::disconnect(HostId host, bool silent, WallTime now) {
  if (silent) {
    silent_.insert(host);
  }
  connected_.erase(host);
  forget_cuts(host);
  Entry& entry = entries_[host];
  entry.trusted_from = now + entry.probation.strike(kFirstProbation, kTimeToForgive, now);
}

Hosts Roster::trusted(WallTime now) const {
  Hosts hosts = connected_;
  std::erase_if(hosts, [&](HostId host) { return now < entries_.at(host).trusted_from; });
  return hosts;
}

void Roster::report_cut(HostId one, HostId other, WallTime now, Duration believed_for) {
  Cut& cut = cuts_[std::minmax(one, other)];
  cut.believed_until = now + cut.belief.strike(believed_for, kTimeToForgive, now);
}

void Roster::believe_together(const std::set<std::pair<HostId, HostId>>& cuts) {
  WallTime until;
  for (const auto& [ends, cut] : cuts_) {
    until = cuts.contains(ends) ? std::max(until, cut.believed_until) : until;
  }
  for (auto& [ends, cut] : cuts_) {
    cut.believed_until = cuts.contains(ends) ? until : cut.believed_until;
  }
}

void Roster::forget_cuts(HostId host) {
  std::erase_if(cuts_, [&](const auto& cut) { return cut.first.first == host || cut.first.second == host; });
}

Hosts Roster::reachable_group(Hosts candidates, WallTime now) const {
  while (true) {
    std::map<HostId, size_t> blame;
    for (const auto& [ends, cut] : cuts_) {
      if (now < cut.believed_until && candidates.contains(ends.first) && candidates.contains(ends.second)) {
        ++blame[ends.first];
        ++blame[ends.second];
      }
    }
    if (blame.empty()) {
      return candidates;
    }
    // Of equals the highest-numbered goes, since the lowest breaks a tied vote.
    const auto worst =
        std::ranges::max_element(blame, {}, [](auto each) { return std::pair(each.second, each.first); });
    candidates.erase(worst->first);
  }
}

}  // namespace simclock::cluster
