#include "cluster/protocol/membership.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

namespace simclock::cluster {
namespace {

constexpr Duration kRestAfterFailedProbe = 1s;
// A host that has just failed may well do so again. Until then it is idle, and so takes the next share that is lost;
// and the balancer moves guests sooner if that pays.
constexpr Duration kRestAfterReplay = 15s;

Hosts staying(Hosts hosts, const Roster& roster) {
  std::erase_if(hosts, [&](HostId host) { return roster.of(host).is_leaving; });
  return hosts;
}

std::optional<std::string> why_too_few(const Hosts& hosts, const Team& team) {
  if (hosts.size() < team.wanted_copies) {
    return fmt::format("too few hosts would be left to keep {} copies", team.wanted_copies);
  }
  if (std::ranges::includes(team.roster.barred(), hosts)) {
    return "no other host can run the guests";
  }
  return std::nullopt;
}

// Spares have guests, though every other host is back.
bool can_relieve_spares(const Team& team) {
  const std::vector<ListedHost>& hosts = team.io.charter().hosts;
  const auto is_spare = [&](HostId host) { return host < hosts.size() && hosts[host].is_spare; };
  const auto is_missing = [&](const auto& each) { return !is_spare(each.first) && !team.members.contains(each.first); };
  return std::ranges::any_of(team.runners, is_spare) &&
         std::ranges::none_of(undrained_hosts(team.io.charter()), is_missing);
}

}  // namespace

void set_aside_leavers(Team& team, Roster& roster, WallTime now) {
  const Hosts others = staying(team.members, roster);
  const auto why = why_too_few(others, team);
  for (const HostId host : roster.where(&HostStanding::is_leaving)) {
    if (why) {
      roster.of(host).keep_back(*why, now);
    } else if (team.members.erase(host) > 0) {
      team.leaving.insert(host);
    }
  }
}

Membership::Membership(EpochDriver& driver, Roster& roster)
    : driver_(driver), team_(driver.team()), roster_(roster), promised_(team_.voters) {}

void Membership::note_unreached(HostId host, HostId other, WallTime now) {
  roster_.of(host).welcome_from = now + kRestAfterFailedProbe;
  // The fault may be the other host's, which is paused or has just been.
  if (roster_.is_quiet(other, now)) {
    doubted_.erase(host);
  } else if (!doubted_.insert(host).second) {
    roster_.of(host).apart_from = other;
  }
}

void Membership::on_probed(HostId sender, const Probed& answer, WallTime now) {
  const HostId caller = team_.runners.empty() ? sender : *team_.runners.begin();
  const HostId host = sender == caller ? std::exchange(called_back_, std::nullopt).value_or(sender) : sender;
  if (probing_.erase(host) == 0) {
    return;
  }
  if (!answer.unreached.empty()) {
    return note_unreached(host, host == sender ? *answer.unreached.begin() : sender, now);
  }
  if (host == sender && roster_.of(host).was_asked_for) {
    if (!called_back_) {
      called_back_ = host;
      probing_.insert(host);
      team_.send(caller, Probe{{host}});
    }
    return;
  }
  doubted_.erase(host);
  roster_.of(host).apart_from.reset();
  reaching_.insert(host);
  if (!promised_.contains(host)) {
    team_.send(host, Prepare{});
  }
}

void Membership::forget(HostId host) {
  probing_.erase(host);
  doubted_.erase(host);
  reaching_.erase(host);
  promised_.erase(host);
  newcomers_.erase(host);
}

void Membership::advance(Instant clock, WallTime now) {
  for (const auto& [host, why] : driver_.take_hosts_kept_back()) {
    roster_.of(host).keep_back(why, now);
  }
  if (!driver_.is_settled()) {
    return;
  }
  consider_moving_guests(now);
  for (const HostId host : roster_.connected()) {
    HostStanding& its = roster_.of(host);
    if (its.is_leaving != team_.members.contains(host)) {
      continue;
    }
    if (!its.is_leaving) {
      invite(host, clock, now);
    } else if (const auto why = why_too_few(staying(team_.members, roster_), team_)) {
      its.keep_back(*why, now);
    } else if (!team_.runners.contains(host)) {
      driver_.retire(host, now);
    } else {
      driver_.wish_move(true);
    }
  }
}

void Membership::invite(HostId host, Instant clock, WallTime now) {
  if (now < roster_.of(host).welcome_from || roster_.is_cut_from(host, team_.members, now)) {
    return;
  }
  if (!reaching_.contains(host)) {
    if (probing_.insert(host).second) {
      team_.send(host, Probe{{*team_.runners.begin(), *team_.runners.rbegin()}});
    }
  } else if (promised_.contains(host)) {
    newcomers_.insert(host);
    driver_.admit(host, promised_.at(host), clock, now);
  }
}

// A host that keeps failing costs nothing while it has no guests, so only those wait for the end of its probation.
void Membership::consider_moving_guests(WallTime now) try {
  bool is_awaited = false;
  const Duration rest = driver_.guests_repeated() ? kRestAfterReplay : 0s;
  const auto is_ready = [&](HostId host) {
    is_awaited |= std::exchange(roster_.of(host).was_asked_for, false);
    return is_awaited || now >= roster_.of(host).trusted_from + rest;
  };
  if (std::erase_if(newcomers_, is_ready) > 0 &&
      (can_relieve_spares(team_) ||
       team_.io.hosts_worth_using(team_.members, driver_.proposal().manifest) > team_.runners.size())) {
    driver_.wish_move(is_awaited);
  }
} catch (const InputError&) {
  return;  // The present plan does.
}

std::optional<std::string> Membership::why_needed(HostId host) const try {
  Hosts others = staying(team_.members, roster_);
  others.erase(host);
  if (auto why = why_too_few(others, team_)) {
    return why;
  }
  if (team_.runners.contains(host) && team_.io.least_fill(others, driver_.proposal().manifest) > engine::kFullHost) {
    return "the other hosts have no room for its guests";
  }
  return std::nullopt;
} catch (const InputError& error) {
  return error.what();
}

HostAnswer Membership::drain(HostId host, WallTime now) {
  HostStanding& its = roster_.of(host);
  if (now < its.needed_until) {
    return {HostAnswer::Kind::kRefused, its.why_needed};
  }
  if (!driver_.is_settled()) {
    return {};
  }
  if (auto why = its.is_leaving && driver_.depends_on(host) ? std::nullopt : why_needed(host)) {
    its.is_leaving = false;
    return {HostAnswer::Kind::kRefused, std::move(*why)};
  }
  its.is_leaving = driver_.depends_on(host);
  if (its.is_leaving && !team_.members.contains(host)) {
    driver_.retire(host, now);  // A witness.
  }
  return {its.is_leaving ? HostAnswer::Kind::kUnderWay : HostAnswer::Kind::kDone};
}

}  // namespace simclock::cluster
