#include "cluster/protocol/recovery_policy.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"

namespace simclock::cluster {
namespace {

using Fault = RetryPolicy::Fault;

// Long enough, in host timeouts, for the next cuts of the same partition to show.
constexpr int kTimeoutsToBelieveCut = 12;
// For a host that the run cannot do without, and for one that is late with its vote and does not know why.
constexpr int kTimeoutsToSync = 24;
// For any vote at all, from a host that reports no stall.
constexpr int kTimeoutsToVote = 4 * kTimeoutsToSync;
// For saving as a whole. By then any host that is to blame has been found.
constexpr int kTimeoutsToSave = kTimeoutsToVote + kTimeoutsToSync;

}  // namespace

void RecoveryPolicy::begin_epoch(const engine::Plan& plan) {
  room_.begin_epoch(plan);
  fallback_.begin_epoch();
  restarting_.reset();
}

Decision RecoveryPolicy::on_trouble(const Scene& scene, HostId host, const Trouble& trouble) {
  const std::string cause = blame(host, trouble.reason);
  const Decision unfit = Verdict{Verdict::Kind::kUnfit, cause};
  switch (trouble.kind) {
    case Trouble::Kind::kShortOfMemory:
    case Trouble::Kind::kShortOfDisk:
    case Trouble::Kind::kShortForRecords:
      return scene.driver != nullptr ? room_.on_shortage(*scene.driver, shortage_in(host, trouble).value()) : GoOn{};
    case Trouble::Kind::kOtherProgram:
      return scene.nothing_has_run() ? unfit : bar(host, cause);
    case Trouble::Kind::kHost:
      return scene.nothing_has_run() ? unfit : Decision(LeaveOut{host, trouble.reason, true});
    case Trouble::Kind::kDisk:
    case Trouble::Kind::kFullDisk:
      roster_.of(host).is_full = trouble.kind == Trouble::Kind::kFullDisk;
      return LeaveOut{host, trouble.reason, true};
    case Trouble::Kind::kSpoiltLog:
      return LeaveOut{host, trouble.reason, true, true};
    case Trouble::Kind::kOtherFile:
      // The last host that can have guests is tried again, since the file may be back.
      if (scene.driver != nullptr && finds_another_for_guests(scene, scene.driver->team().members, host)) {
        return bar(host, cause);
      }
      [[fallthrough]];
    case Trouble::Kind::kWorker:
      return on_death_of_worker(scene, host, trouble.reason);
    case Trouble::Kind::kWrongAddress:
      return scene.is_first_epoch && scene.standing().shown_until == kStart ? unfit : on_cut(scene, host, trouble);
    case Trouble::Kind::kPeer:
      return on_cut(scene, host, trouble);
    case Trouble::Kind::kCannotReplay:
      break;
  }
  return GoOn{};
}

Decision RecoveryPolicy::on_cut(const Scene& scene, HostId host, const Trouble& trouble) {
  const std::string cause = blame(host, trouble.reason);
  // It was for an order that has since been given anew.
  if (scene.driver != nullptr && scene.driver->has_dismissed(trouble.peer)) {
    return GoOn{};
  }
  if (!retries_.allows_cut(host, trouble.peer, scene.standing())) {
    // A host that is no member is only ever called for a file that no member has.
    const bool for_last_copy = scene.driver != nullptr && !scene.driver->team().members.contains(trouble.peer);
    return Verdict{Verdict::Kind::kFailed,
                   for_last_copy
                       ? fmt::format("both copies of a file are gone or out of reach ({}){}", cause, kResumeAdvice)
                       : "hosts keep losing each other, last " + cause,
                   for_last_copy ? Remedy::kMoreHosts : Remedy::kNone};
  }
  roster_.report_cut(host, trouble.peer, scene.now, kTimeoutsToBelieveCut * policy_.host_timeout);
  // The first cuts of a split must not be forgotten before the last are found, however long a restore takes.
  roster_.believe_together(retries_.cuts());
  // Both ends may still answer us, so only the clock shows when the cut began.
  return Restart{host_name(trouble.peer), cause, scene.clock_moved_at, true, {host, trouble.peer}};
}

Decision RecoveryPolicy::on_death_of_worker(const Scene& scene, HostId host, const std::string& reason) {
  // The epoch is ending anyway, and may have shed the packs that this worker was restoring.
  if (scene.driver != nullptr && scene.driver->is_cramped()) {
    return GoOn{};
  }
  const auto can_leave_out = [&] {
    return roster_.connected().size() > 2 && finds_another_for_guests(scene, roster_.connected(), host);
  };
  if (retries_.is_blamed_for_deaths(host, scene.standing()) && can_leave_out()) {
    return LeaveOut{host, reason, true};
  }
  if (!retries_.allows(Fault::kWorkerDeath, scene.standing())) {
    return Verdict{Verdict::Kind::kFailed, "workers keep dying, last on " + blame(host, reason)};
  }
  // The last try is without the host, in case the fault is its own.
  if (retries_.is_last_try(Fault::kWorkerDeath) && can_leave_out()) {
    retries_.blame_for_deaths(host);
    return LeaveOut{host, reason, true};
  }
  return Restart{host_name(host), blame(host, reason), {}, true};
}

bool RecoveryPolicy::finds_another_for_guests(const Scene& scene, const Hosts& hosts, HostId instead_of) {
  const auto is_other = [&](HostId host) { return host != instead_of && !roster_.of(host).is_unlike; };
  return std::ranges::any_of(hosts, [&](HostId host) { return is_other(host) && !roster_.of(host).bar; }) ||
         (std::ranges::any_of(hosts, is_other) && roster_.lift_bars(scene.standing().shown_until));
}

Decision RecoveryPolicy::bar(HostId host, const std::string& cause) {
  roster_.of(host).bar = cause;
  return Restart{host_name(host), cause};
}

Decision RecoveryPolicy::on_lost_file(const Scene& scene, const EpochDriver::Loss& loss) {
  if (loss.owner) {
    return LeaveOut{*loss.owner, describe_spoilt_copy(loss.file), true, loss.file.starts_with(kLogsFolder)};
  }
  if (fallback_.can_do_without(loss.file, *scene.history, scene.driver->team().voters.size())) {
    return Restart{"", describe_lost_file(loss.file)};
  }
  return Verdict{.reason = describe_lost_file(loss.file),
                 .remedy = Remedy::kMoreHosts,
                 .lacks_log = loss.file.starts_with(kLogsFolder)};
}

Decision RecoveryPolicy::review_saving(const Scene& scene) {
  const EpochDriver& driver = *scene.driver;
  const auto try_again = [&](Fault fault, const std::string& cause) {
    return retries_.allows(fault, scene.standing()) ? Decision(Restart{"", cause})
                                                    : Verdict{Verdict::Kind::kFailed, cause};
  };
  if (const auto& file = driver.short_of_copies()) {
    return try_again(Fault::kLoss, fmt::format("fewer than {} hosts have read a sound copy of {}",
                                               driver.team().copies() > 2 ? "three" : "two", *file));
  }
  if (const auto& rule = driver.broken_rule()) {
    return try_again(Fault::kStallInSaving, *rule);
  }
  if (driver.has_saving_stalled((int64_t{kTimeoutsToSave} << stalls_in_saving_) * policy_.host_timeout)) {
    ++stalls_in_saving_;
    return try_again(Fault::kStallInSaving, "saving has stalled, though every host answers");
  }
  return GoOn{};
}

std::optional<Verdict> RecoveryPolicy::on_lost_host(const Scene& scene, HostId host, const std::string& cause) {
  if (scene.driver == nullptr || !scene.driver->depends_on(host) || scene.driver->can_dismiss(host) ||
      retries_.allows(Fault::kLoss, scene.standing())) {
    return std::nullopt;
  }
  return Verdict{Verdict::Kind::kFailed, "hosts keep failing, last " + blame(host, cause) + kResumeAdvice};
}

Decision RecoveryPolicy::on_stall(const Scene& scene, HostId host, const Stall& stall) {
  HostStanding& its = roster_.of(host);
  its.stalls.note(stall, scene.now);
  const bool is_worker = stall.part == Stall::Part::kWorker;
  const Duration patience = its.stalls.patience(scene.now);
  const Duration last_resort = std::max(patience, kTimeoutsToSync * policy_.host_timeout);
  its.needed_at = can_do_without(scene, {host}) ? its.needed_at : scene.now;
  // Of disks that are all slow, one is always the last.
  const bool is_alone = is_worker || scene.now - its.needed_at >= policy_.host_timeout * 3 / 4;
  if (stall.lasting < (is_alone ? patience : last_resort)) {
    return GoOn{};
  }
  its.stalls.convict(stall, scene.now);
  if (!is_worker) {
    return LeaveOut{host, stall.describe()};
  }
  restarting_ = host;
  return on_death_of_worker(scene, host, stall.describe());
}

Decision RecoveryPolicy::on_late_vote(const Scene& scene, HostId host, Duration waited, bool is_last) const {
  if (waited > kTimeoutsToVote * policy_.host_timeout && roster_.stall_of(host, scene.now) == nullptr) {
    return LeaveOut{host, "it does not vote"};
  }
  if (!is_last || !can_do_without(scene, {host})) {
    return GoOn{};
  }
  const Duration patience = roster_.of(host).stalls.patience(scene.now);
  if (host == restarting_ && waited > patience / 2) {
    return LeaveOut{host, "its workers cannot be ended"};
  }
  if (waited > std::max(kTimeoutsToSync * policy_.host_timeout, patience)) {
    return LeaveOut{host, "its disk does not answer"};
  }
  return GoOn{};
}

void RecoveryPolicy::avoid_stalling_hosts(const Hosts& members, const CheckpointManifest& from, WallTime now) {
  const auto guests_fit = [&] {
    try {
      return io_.least_fill(members, from) <= engine::kFullHost;
    } catch (const InputError&) {
      return false;
    }
  };
  Hosts stalling = members;
  std::erase_if(stalling, [&](HostId host) { return !roster_.of(host).stalls.avoids(now); });
  roster_.avoid(stalling);
  // If most hosts stall, the fault is not their own.
  if (!stalling.empty() && (2 * stalling.size() > members.size() || !guests_fit())) {
    roster_.avoid({});
  }
}

// If most disks are slow at once, leaving one out gains nothing.
bool RecoveryPolicy::can_do_without(const Scene& scene, const Hosts& hosts) const {
  const Stall* its_stall = roster_.stall_of(*hosts.begin(), scene.now);
  const Duration as_slow = its_stall != nullptr ? its_stall->lasting / 2 : 0s;
  const auto is_sound = [&](HostId other) {
    return !hosts.contains(other) && roster_.is_connected(other) &&
           roster_.of(other).stalls.slowness(scene.now) <= as_slow;
  };
  if (scene.history == nullptr || scene.history->ledger.electorates.empty()) {
    return 2 * std::ranges::count_if(roster_.connected(), is_sound) > std::ssize(roster_.connected());
  }
  Electorate sound;
  for (const Electorate& electorate : scene.history->ledger.electorates) {
    for (const auto& [member, disk] : electorate) {
      if (is_sound(member)) {
        sound[member] = disk;
      }
    }
  }
  return !unmet_electorate(scene.history->ledger, sound);
}

}  // namespace simclock::cluster
