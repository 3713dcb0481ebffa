// The Leader's part that decides when to rehearse a recovery, and when to call one off.

#include <algorithm>

#include "base/error.h"
#include "cluster/protocol/leader.h"
#include "records/format/interval.h"

namespace simclock::cluster {
namespace {

// A host that is well is heard from 20 times in a timeout.
constexpr int kSuspicionsInATimeout = 8;
// Before a long timeout runs out. To begin sooner would only hold memory for longer.
constexpr Duration kLongestRehearsal = 10s;
constexpr Duration kTimeToForgetFalseAlarm = 1min;

Duration first_time_to_suspect(const Policy& policy) {
  return std::max(policy.host_timeout / kSuspicionsInATimeout, policy.host_timeout - kLongestRehearsal);
}

}  // namespace

Duration Leader::time_to_suspect() const { return suspicion_.span(first_time_to_suspect(policy_), now_); }

void Leader::consider_rehearsing(const EpochDriver& driver) {
  const auto longest = longest_silent();
  // Repairs may be fetching the very files that a rehearsal would.
  if (!longest || longest->second < time_to_suspect() || now_ < next_rehearsal_ || interrupted_at_ ||
      !driver.has_committed() || !driver.running() || driver.is_cramped() || !driver.repaired() ||
      driver.proposal().ledger.outcome) {
    return;
  }
  Hosts suspects;
  Hosts others;
  for (const HostId host : roster_.connected()) {
    (now_ - roster_.last_heard(host) > longest->second / 2 ? suspects : others).insert(host);
  }
  const Hosts members = roster_.reachable_group(others, now_);
  const Team& present = driver.team();
  if (std::ranges::none_of(
          suspects,
          [&](HostId host) { return driver.depends_on(host) && (suspects.size() > 1 || !driver.can_dismiss(host)); }) ||
      !recovery_.can_do_without(scene(), suspects) || !std::ranges::includes(present.members, members)) {
    return;
  }
  next_rehearsal_ = now_ + policy_.host_timeout;
  try {
    const CheckpointManifest& manifest = driver.proposal().manifest;
    Team team{io_, roster_, {highest_epoch_ + 1, policy_.coordinator}, {}, members};
    const auto survivors = survivors_of(driver);
    auto deployment = survivors ? survivors->deploy(team, manifest) : std::nullopt;
    if (!deployment) {
      deployment = Deployment{io_.plan(members, manifest)};
      if (!io_.has_room_to_rehearse(members, manifest, deployment->plan)) {
        return io_.take_back_plan();
      }
    }
    ++highest_epoch_;
    Start start = driver.start_order(*deployment, driver.proposal());
    // Virtual time stays where the silent hosts have stopped it.
    start.hold_at =
        std::max(kStart + records::kInterval * records::interval_of(recoveries_.high_water()), start.from.at);
    start.permitted_until = *start.hold_at;
    rehearsal_.emplace(std::move(team), epoch_, std::move(suspects), manifest, std::move(start));
  } catch (const InputError&) {
    // The guests do not fit without those hosts, which the recovery will say if it comes to one.
  }
}

void Leader::review_rehearsal(const Rehearsal& rehearsal, const EpochDriver& driver) {
  const bool has_answered = std::ranges::any_of(rehearsal.suspects(), [&](HostId host) {
    return now_ - roster_.last_heard(host) < first_time_to_suspect(policy_) / 2;
  });
  if (has_answered) {
    suspicion_.strike(first_time_to_suspect(policy_), kTimeToForgetFalseAlarm, now_);
    next_rehearsal_ = now_;
  }
  const bool is_moot =
      std::ranges::none_of(rehearsal.suspects(), [&](HostId host) { return roster_.is_connected(host); });
  if (has_answered && !rehearsal.replays()) {
    io_.take_back_plan();
  }
  const bool is_outdated = rehearsal.checkpoint() != driver.proposal().manifest.id;
  if (is_outdated || (rehearsal.is_spoilt() && rehearsal.replays())) {
    no_replay_from_ = rehearsal.checkpoint();
    next_rehearsal_ = now_;
  }
  if (has_answered || is_moot || is_outdated || rehearsal.is_spoilt()) {
    rehearsal.call_off();
    rehearsal_.reset();
  }
}

}  // namespace simclock::cluster
