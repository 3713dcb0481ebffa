// The Leader's part that answers faults: who is to blame, whether to go on without them, and what users are told.

#include <fmt/format.h>

#include <algorithm>

#include "base/error.h"
#include "cluster/protocol/leader.h"

namespace simclock::cluster {
namespace {

// Long enough, in host timeouts, for the next cuts of the same partition to show.
constexpr int kTimeoutsToBelieveCut = 12;
// For a host that the run cannot do without, and for one that is late with its vote and does not know why.
constexpr int kTimeoutsToSync = 24;
// For any vote at all, from a host that reports no stall.
constexpr int kTimeoutsToVote = 4 * kTimeoutsToSync;

constexpr const char* kResumeAdvice = "; if lost hosts come back, `simclock resume` can go on";

}  // namespace

Standing Leader::standing() const { return driver_ ? driver_->proposal().ledger.standing() : Standing{}; }

bool Leader::keeps_failing(RetryPolicy::Fault fault) { return !retries_.allows(fault, standing()); }

void Leader::on_trouble(HostId host, const Trouble& trouble) {
  const std::string cause = fmt::format("{}: {}", host_name(host), trouble.reason);
  switch (trouble.kind) {
    case Trouble::Kind::kShortOfMemory:
      return on_shortage({host, Shortage::Of::kMemory, trouble.reason});
    case Trouble::Kind::kShortOfDisk:
      return on_shortage({host, Shortage::Of::kDisk, trouble.reason});
    case Trouble::Kind::kShortForRecords:
      return on_shortage({host, Shortage::Of::kRecords, trouble.reason});
    case Trouble::Kind::kOtherProgram:
      if (nothing_has_run()) {
        return end({Verdict::Kind::kUnfit, cause});
      }
      return bar(host, cause);
    case Trouble::Kind::kHost:
      if (nothing_has_run()) {
        return end({Verdict::Kind::kUnfit, cause});
      }
      [[fallthrough]];
    case Trouble::Kind::kDisk:
      return suspend(host, trouble.reason);
    case Trouble::Kind::kOtherFile:
      // The last host that can have guests is tried again, since the file may be back.
      if (driver_ && finds_another_for_guests(driver_->team().members, host)) {
        return bar(host, cause);
      }
      [[fallthrough]];
    case Trouble::Kind::kWorker:
      return on_death_of_worker(host, trouble.reason);
    case Trouble::Kind::kWrongAddress:
      if (is_new_run_ && epoch_.number == 1 && standing().shown_until == kStart) {
        return end({Verdict::Kind::kUnfit, cause});
      }
      [[fallthrough]];
    case Trouble::Kind::kPeer:
      if (!retries_.allows_cut(host, trouble.peer, standing())) {
        // A host that is no member is only ever called for a file that no member has.
        const bool for_last_copy = driver_ && !driver_->team().members.contains(trouble.peer);
        return end({Verdict::Kind::kFailed,
                    for_last_copy
                        ? fmt::format("both copies of a file are gone or out of reach ({}){}", cause, kResumeAdvice)
                        : "hosts keep losing each other, last " + cause});
      }
      roster_.report_cut(host, trouble.peer, now_, kTimeoutsToBelieveCut * policy_.host_timeout);
      // The first cuts of a split must not be forgotten before the last are found, however long a restore takes.
      roster_.believe_together(retries_.cuts());
      // Both ends may still answer us, so only the clock shows when the cut began.
      return recover(host_name(trouble.peer), cause, recoveries_.clock_moved_at().value_or(now_));
  }
}

void Leader::on_death_of_worker(HostId host, const std::string& reason) {
  // The epoch is ending anyway, and may have shed the packs that this worker was restoring.
  if (driver_ && driver_->is_cramped()) {
    return;
  }
  const std::string cause = fmt::format("{}: {}", host_name(host), reason);
  const auto can_leave_out = [&] {
    return roster_.connected().size() > 2 && finds_another_for_guests(roster_.connected(), host);
  };
  if (retries_.is_blamed_for_deaths(host, standing()) && can_leave_out()) {
    return suspend(host, reason);
  }
  if (keeps_failing(RetryPolicy::Fault::kWorkerDeath)) {
    return end({Verdict::Kind::kFailed, "workers keep dying, last on " + cause});
  }
  // The last try is without the host, in case the fault is its own.
  if (retries_.is_last_try(RetryPolicy::Fault::kWorkerDeath) && can_leave_out()) {
    retries_.blame_for_deaths(host);
    return suspend(host, reason);
  }
  recover(host_name(host), cause, now_);
}

bool Leader::finds_another_for_guests(const Hosts& hosts, HostId instead_of) {
  const auto is_other = [&](HostId host) { return host != instead_of; };
  return std::ranges::any_of(hosts, [&](HostId host) { return is_other(host) && !barred_.contains(host); }) ||
         (std::ranges::any_of(hosts, is_other) && lift_bars(standing().shown_until));
}

bool Leader::lift_bars(Instant shown_until) {
  if (barred_.empty() || shown_until <= bars_lifted_at_) {
    return false;
  }
  bars_lifted_at_ = shown_until;
  barred_.clear();
  io_.lift_bars();
  return true;
}

void Leader::bar(HostId host, const std::string& cause) {
  barred_[host] = cause;
  io_.bar_from_guests(host);
  recover(host_name(host), cause, now_);
}

void Leader::on_loss(const EpochDriver::Loss& loss) {
  if (loss.owner) {
    suspend(*loss.owner, describe_spoilt_copy(loss.file));
  } else if (driver_ && loss.file.starts_with(kCheckpointsFolder) && can_repeat_from_start(driver_->proposal())) {
    // One that a later checkpoint does not need is no loss, and the next epoch will not ask for it.
    if (const CheckpointManifest& manifest = driver_->proposal().manifest;
        std::ranges::count(manifest.pieces, loss.file, &StoredFile::name) > 0) {
      damaged_ = DamagedPiece{manifest.id, loss.file, driver_->team().voters.size()};
    }
    recover("", describe_lost_file(loss.file), now_);
  } else {
    end({Verdict::Kind::kFailed, describe_lost_file(loss.file)});
  }
}

// Disks that spoil every checkpoint must not keep the run going round for ever.
bool Leader::can_repeat_from_start(const History& history) const {
  return policy_.repeatable &&
         (!last_lost_ || last_lost_->first == history.manifest.id || last_lost_->second < history.ledger.shown_until);
}

// A checkpoint that is given up is removed, and the repeat fails if a host's file that guests read before it has
// changed. So any host that is away may have the only way on. But a run that has been adopted keeps its own files.
bool Leader::has_searched_enough(size_t voters) const {
  return voters == listed_.size() || (adopts_ && reading_ == Reading::kNotAsked);
}

bool Leader::has_lost_checkpoint(const Election& election, const History& history) const {
  return can_repeat_from_start(history) &&
         ((damaged_ && damaged_->checkpoint == history.manifest.id && has_searched_enough(damaged_->voters)) ||
          (has_searched_enough(election.votes().size()) &&
           !election.holdings().unclaimed(history.manifest.pieces).empty()));
}

std::optional<std::string> Leader::obstacle_to(const Election& election, const History& history) const {
  const auto folder_holds = std::bind_front(&ProtocolIo::folder_holds, &io_);
  if (has_lost_checkpoint(election, history)) {
    return election.obstacle({history.ledger}, folder_holds);
  }
  const auto obstacle = election.obstacle(history, folder_holds);
  const bool has_nobody_to_ask =
      damaged_ && damaged_->checkpoint == history.manifest.id && election.votes().size() <= damaged_->voters;
  return !obstacle && has_nobody_to_ask ? describe_lost_file(damaged_->name) : obstacle;
}

void Leader::on_stall(HostId host, const Stall& stall) {
  stalls_.note(host, stall, now_);
  const bool is_worker = stall.part == Stall::Part::kWorker;
  const Duration patience = stalls_.patience_with(host, now_);
  const Duration last_resort = std::max(patience, kTimeoutsToSync * policy_.host_timeout);
  WallTime& needed_at = needed_at_[host];
  needed_at = can_do_without({host}) ? needed_at : now_;
  // Of disks that are all slow, one is always the last.
  const bool is_alone = is_worker || now_ - needed_at >= policy_.host_timeout * 3 / 4;
  if (stall.lasting < (is_alone ? patience : last_resort)) {
    return;
  }
  stalls_.convict(host, stall, now_);
  recoveries_.fault_began(now_ - stall.lasting);
  if (is_worker) {
    restarting_ = host;
    on_trouble(host, {Trouble::Kind::kWorker, stall.describe()});
  } else {
    remove_host(host, stall.describe(), RetryPolicy::kRestAfterLoss);
  }
}

void Leader::avoid_stalling_hosts(const Hosts& members, const CheckpointManifest& from) {
  const auto avoid = [this](Hosts hosts) {
    avoided_ = std::move(hosts);
    io_.lift_bars();
    std::ranges::for_each(barred_, [this](const auto& bar) { io_.bar_from_guests(bar.first); });
    std::ranges::for_each(avoided_, [this](HostId host) { io_.bar_from_guests(host); });
  };
  const auto guests_fit = [&] {
    try {
      return io_.least_fill(members, from) <= engine::kFullHost;
    } catch (const InputError&) {
      return false;
    }
  };
  Hosts stalling = members;
  std::erase_if(stalling, [this](HostId host) { return !stalls_.avoids(host, now_); });
  if (stalling.empty() && avoided_.empty()) {
    return;
  }
  avoid(std::move(stalling));
  // If most hosts stall, the fault is not their own.
  if (2 * avoided_.size() > members.size() || !guests_fit()) {
    avoid({});
  }
}

// If most disks are slow at once, leaving one out gains nothing.
bool Leader::can_do_without(const Hosts& hosts) const {
  const Stall* its_stall = stall_of(*hosts.begin());
  const Duration as_slow = its_stall != nullptr ? its_stall->lasting / 2 : 0s;
  const auto is_sound = [&](HostId other) {
    const Stall* stall = stall_of(other);
    return !hosts.contains(other) && roster_.is_connected(other) &&
           (stall == nullptr || stall->part == Stall::Part::kWorker || stall->lasting < as_slow);
  };
  const History* history = driver_ ? &driver_->proposal() : latest_ ? &*latest_ : nullptr;
  if (history == nullptr || history->ledger.electorates.empty()) {
    return 2 * std::ranges::count_if(roster_.connected(), is_sound) > std::ssize(roster_.connected());
  }
  Electorate sound;
  for (const Electorate& electorate : history->ledger.electorates) {
    for (const auto& [member, disk] : electorate) {
      if (is_sound(member)) {
        sound[member] = disk;
      }
    }
  }
  return has_quorum(history->ledger.electorates, sound);
}

const Stall* Leader::stall_of(HostId host) const {
  return roster_.is_connected(host) ? stalls_.stall_of(host, now_) : nullptr;
}

void Leader::give_up_on_late_voters() {
  if (const auto [awaited, waited] = awaited_voters(); waited > kTimeoutsToVote * policy_.host_timeout) {
    for (const HostId host : awaited) {
      if (roster_.is_connected(host) && stall_of(host) == nullptr) {
        lose(host, "it does not vote");
      }
    }
  }
  const auto late = last_to_vote();
  if (!late || !can_do_without({late->first})) {
    return;
  }
  if (late->first == restarting_ && late->second > stalls_.patience_with(late->first, now_) / 2) {
    lose(late->first, "its workers cannot be ended");
  } else if (late->second >
             std::max(kTimeoutsToSync * policy_.host_timeout, stalls_.patience_with(late->first, now_))) {
    lose(late->first, "its disk does not answer");
  }
}

void Leader::lose(HostId host, const std::string& cause) {
  if (!verdict_) {
    remove_host(host, cause, RetryPolicy::kRestAfterLoss);
    advance();
  }
}

void Leader::suspend(HostId host, const std::string& cause) {
  // Hosts that come back only to fail again must not keep the run waiting for ever.
  if (awaiting_.empty()) {
    rested_at_ = now_ + RetryPolicy::kLeastRestAfterTrouble;
  }
  remove_host(host, cause, retries_.rest_after_trouble(host, now_));
}

void Leader::remove_host(HostId host, const std::string& cause, Duration rest) {
  if (!roster_.is_connected(host)) {
    return;
  }
  lacks_copies_ |= tells_of_spoilt_log(cause);
  if (driver_ && driver_->depends_on(host) && keeps_failing(RetryPolicy::Fault::kLoss)) {
    return end({Verdict::Kind::kFailed,
                fmt::format("hosts keep failing, last {}: {}{}", host_name(host), cause, kResumeAdvice)});
  }
  roster_.disconnect(host, is_silent(host), now_);
  io_.drop(host, cause, rest);
  votes_at_start_.erase(host);
  if (rehearsal_ && rehearsal_->team().members.contains(host)) {
    rehearsal_->spoil();
  }
  const std::string full_cause = fmt::format("{}: {}", host_name(host), cause);
  if (election_) {
    election_->forget(host);
    last_cause_ = full_cause;
    recoveries_.fault(host_name(host), full_cause, roster_.last_heard(host));
  } else if (driver_ && driver_->can_dismiss(host)) {
    last_cause_ = full_cause;
    recoveries_.fault(host_name(host), full_cause, roster_.last_heard(host));
    recoveries_.resumed_from(recoveries_.high_water());
    driver_->dismiss(host, now_);
  } else if (driver_ && driver_->depends_on(host)) {
    recover(host_name(host), full_cause, roster_.last_heard(host));
  }
}

void Leader::recover(const std::string& lost, const std::string& cause, WallTime since) {
  last_cause_ = cause;
  recoveries_.fault(lost, cause, since);
  call_election();
}

void Leader::await_missing_hosts(const std::string& obstacle) {
  awaiting_ = obstacle;
  const Duration patience = policy_.host_timeout * (roster_.any_silent() ? kTimeoutsToAwaitSilent : 1);
  if (now_ >= std::max({epoch_began_, back_at_, rested_at_}) + patience) {
    end({Verdict::Kind::kFailed, obstacle + explain_absences() + kResumeAdvice});
  }
}

std::string Leader::explain_absences() const {
  std::map<std::string, Hosts> by_problem;
  for (const auto& [host, problem] : refusals_) {
    if (!problem.empty() && last_cause_ != fmt::format("{}: {}", host_name(host), problem)) {
      by_problem[problem].insert(host);
    }
  }
  std::vector<std::string> causes(last_cause_.empty() ? 0 : 1, last_cause_);
  for (const auto& [problem, hosts] : by_problem) {
    causes.push_back(fmt::format("{}: {}", host_names(hosts), problem));
  }
  return causes.empty() ? "" : fmt::format(" ({})", fmt::join(causes, "; "));
}

}  // namespace simclock::cluster
