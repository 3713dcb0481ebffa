#include "cluster/protocol/roster.h"
#include "scenario/rack_name.h"

#include <fmt/format.h>

#include <algorithm>

namespace simclock::cluster {
namespace {

constexpr Duration kFirstProbation = 250ms;
constexpr Duration kLongestWaitAfterPlainLoss = 500ms;
// Long enough for a host to have been tried again, which takes a checkpoint.
constexpr Duration kTimeToForgive = 2min;

}  // namespace

Hosts Roster::where(const std::function<bool(const HostStanding&)>& holds) const {
  Hosts hosts;
  for (const auto& [host, standing] : standings_) {
    if (holds(standing)) {
      hosts.insert(hosts.end(), host);
    }
  }
  return hosts;
}

void Roster::put_in_rack(HostId host, const std::string& rack) {
  of(host).rack = racks_by_looks_.try_emplace(scenario::looks_of_rack(rack), rack).first->second;
}

void Roster::connect(HostId host, uint32_t machine, WallTime now) {
  connected_.insert(host);
  HostStanding& its = of(host);
  its.is_listed = true;
  its.machine = machine;
  its.last_heard = now;
  its.went_silent = false;
  its.is_full = false;
  its.refusal.clear();
  its.bar.reset();
  its.is_leaving = false;
}

void Roster::disconnect(HostId host, bool was_plain, WallTime now) {
  connected_.erase(host);
  forget_cuts(host);
  HostStanding& its = of(host);
  its.went_silent = is_silent(host, now);
  its.trusted_from = now + its.probation.strike(kFirstProbation, kTimeToForgive, now);
  its.welcome_from =
      was_plain && !its.went_silent ? std::min(its.trusted_from, now + kLongestWaitAfterPlainLoss) : its.trusted_from;
}

std::string Roster::explain_absences(const std::string& last_cause) const {
  std::map<std::string, Hosts> by_problem;
  for (const auto& [host, its] : standings_) {
    if (!its.refusal.empty() && last_cause != fmt::format("{}: {}", host_name(host), its.refusal)) {
      by_problem[its.refusal].insert(host);
    }
  }
  std::vector<std::string> causes(last_cause.empty() ? 0 : 1, last_cause);
  for (const auto& [problem, hosts] : by_problem) {
    causes.push_back(fmt::format("{}: {}", host_names(hosts), problem));
  }
  return causes.empty() ? "" : fmt::format(" ({})", fmt::join(causes, "; "));
}

Hosts Roster::barred() const {
  return where([](const HostStanding& its) { return its.is_unlike || its.bar || its.is_avoided; });
}

void Roster::avoid(const Hosts& hosts) {
  for (auto& [host, its] : standings_) {
    its.is_avoided = hosts.contains(host);
  }
}

bool Roster::lift_bars(Instant shown_until) {
  const Hosts hosts = where([](const HostStanding& its) { return its.bar.has_value(); });
  if (hosts.empty() || shown_until <= bars_lifted_at_) {
    return false;
  }
  bars_lifted_at_ = shown_until;
  std::ranges::for_each(hosts, [this](HostId host) { of(host).bar.reset(); });
  return true;
}

std::optional<std::string> Roster::find_lack_of_runners(Hosts members, Instant shown_until) {
  std::erase_if(members, [this](HostId host) { return of(host).is_unlike; });
  if (members.empty()) {
    return "all that are left could give other results than those that began the run";
  }
  const bool are_barred = std::ranges::all_of(members, [this](HostId host) { return of(host).bar.has_value(); });
  return are_barred && !lift_bars(shown_until) ? of(*members.begin()).bar : std::nullopt;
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
  for (auto& [other, its] : standings_) {
    its.apart_from = other == host || its.apart_from == host ? std::nullopt : its.apart_from;
  }
}

bool Roster::is_cut_from(HostId host, const Hosts& others, WallTime now) const {
  return std::ranges::any_of(cuts_, [&](const auto& each) {
    const auto [one, other] = each.first;
    return now < each.second.believed_until && (one == host || other == host) &&
           others.contains(one == host ? other : one);
  });
}

Hosts Roster::reachable_group(Hosts candidates, WallTime now) const {
  std::erase_if(candidates, [this, all = candidates](HostId host) {
    const std::optional<HostId> other = of(host).apart_from;
    return other && all.contains(*other);
  });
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
