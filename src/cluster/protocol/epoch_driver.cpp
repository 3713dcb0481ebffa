#include "cluster/protocol/epoch_driver.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <utility>

#include "cluster/protocol/inherited_versions.h"

namespace simclock::cluster {
namespace {

// Of two hosts that are cut off from each other, the one that stays a member may be the one that is failing. So the
// other keeps its vote; unless the member is alone, when the other's old ledger is the way to the second copy.
Electorate electorate_of(const Team& team) {
  Electorate voters = team.voters;
  std::erase_if(voters,
                [&](const auto& seat) { return !team.keeps_two_copies() && !team.members.contains(seat.first); });
  return voters;
}

// A commit takes each clerk a dozen syncs, so a run that has lasted a while waits a little longer.
// It also takes every other voter a sync and two answers, and the roll call must not queue behind those for long.
Duration commit_gap(const Policy& policy, const Team& team, Duration epochs_age) {
  constexpr int kGapsInTheAge = 10;
  constexpr int kMostLengthening = 4;
  constexpr Duration kGapPerIdleVoter = 1500us;
  return std::max<Duration>(std::clamp(std::min(epochs_age, policy.host_timeout) / kGapsInTheAge, policy.commit_gap,
                                       kMostLengthening * policy.commit_gap),
                            kGapPerIdleVoter * (team.voters.size() - team.runners.size()));
}

}  // namespace

EpochDriver::EpochDriver(Team team, const Policy& policy, History inherited, Deployment deployment, Holdings holdings,
                         bool knows_files_read, WallTime now)
    : team_(std::move(team)),
      policy_(policy),
      began_(now),
      deployment_(std::move(deployment)),
      plan_(deployment_.placed()),
      holdings_(std::move(holdings)),
      logs_(team_, inherited.manifest.id.at),
      watermark_(inherited.manifest, plan_.workers.size()),
      patrol_(team_, policy.host_timeout, now),
      roll_call_(team_, plan_, electorate_of(team_), inherited.manifest.id.at),
      knows_files_read_(knows_files_read || inherited.ledger.outcome) {
  for (const engine::WorkerSummary& worker : plan_.workers) {
    team_.runners.insert(worker.host);
  }
  found_copies_ = holdings_.count_copies(inherited.ledger, std::bind_front(&Roster::machine_of, &team_.roster));
  copies_at_hand_ =
      holdings_.count_claimed_copies(inherited.ledger, std::bind_front(&Roster::machine_of, &team_.roster));
  awaits_pruning_ = counts_on_pruning(inherited);
  const engine::Plan restored = deployment_.restored();
  if (const auto& replay = deployment_.replay) {
    std::ranges::for_each(replay->lost, [&](Share share) { replaying_.insert(replay->homes.at(share)); });
    guests_repeated_ = std::transform_reduce(restored.workers.begin(), restored.workers.end(), size_t{0}, std::plus{},
                                             [](const engine::WorkerSummary& worker) { return worker.guests.size(); });
    checkpoint_number_ = replay->checkpoint;
    team_.checkpoints_ordered = replay->checkpoints_ordered;
  }
  team_.send(deployment_.dismissed, Dismiss{});
  // Nothing is shown before a commit, so the workers need not wait for this epoch's first.
  restore_.send(team_, Obtain::Purpose::kRestore, holdings_.to_restore(team_, inherited.manifest, restored));
  start_when_restored(inherited, now);
  propose_members(std::move(inherited), now);
}

void EpochDriver::propose_members(History inherited, WallTime now) {
  Ledger& ledger = inherited.ledger;
  // A host that returns to a lone one may have the only other copy of all that was saved. It would give that up with
  // its own ledger, so it must first have what the new one names.
  // And a run that goes on from another must not exist before it has that one's files, so that a try can be removed.
  // And a final file that none of these hosts has may be on one that the new ledger would leave out.
  if (ledger.electorates.empty() || !holdings_.unclaimed(ledger.with_final_files({})).empty() ||
      (team_.keeps_two_copies() && (ledger.members().size() == 1 || ledger.saved_until < ledger.shown_until))) {
    committer_.withhold();
  }
  const Electorate voters = electorate_of(team_);
  ledger.wanted_copies = team_.wanted_copies;
  ledger.witnesses = hosts_of(voters);
  std::erase_if(ledger.witnesses,
                [this](HostId host) { return team_.members.contains(host) || team_.leaving.contains(host); });
  team_.witnesses = ledger.witnesses;
  const Electorate absent = absentees_beside(voters);
  // The same disks under other numbers would break a tie differently.
  ledger.add_electorate(voters, absent, [&](const Electorate& last, const Electorate& its_absent) {
    return last.size() == voters.size() && its_absent == absent &&
           std::ranges::all_of(last, [&](const auto& seat) { return fills_seat(voters, seat); });
  });
  ledger.ancestors.push_back(ledger.version);
  if (!ledger.outcome) {
    std::erase_if(ledger.logs_by_epoch, [](const EpochLogs& epoch_logs) { return epoch_logs.logs.empty(); });
    ledger.logs_by_epoch.push_back({team_.epoch.number, ledger.checkpoint.at, {}, ledger.final_until(), true});
  }
  committer_.propose(std::move(inherited), now);
}

void EpochDriver::on_accepted(HostId host, const Accepted& answer, WallTime now) {
  logs_.on_noted(host, answer.noted_until);
  if (!committer_.on_accepted(host, answer, now)) {
    return;
  }
  has_committed_ = true;
  are_voters_committed_ = proposal().ledger.electorates.size() == 1;
  is_announced_ = false;
  const CheckpointId& checkpoint = proposal().ledger.checkpoint;
  const uint64_t shelf = proposal().ledger.shelf.revision;
  if (const bool is_new_shelf = std::exchange(committed_shelf_, shelf) != shelf;
      std::exchange(pruned_to_, checkpoint) != checkpoint || is_new_shelf) {
    order_pruning();
  }
  announce_when_logged();
}

// Every vote may be lost, so any copy of a clerk's log must be able to prove what users have been told. A ledger that
// names no log of its own epoch has been put beside the older ones by each voter, before it answered.
void EpochDriver::announce_when_logged() {
  const Ledger& ledger = proposal().ledger;
  if (is_announced_ || committer_.busy() || (!ledger.has_no_logs_yet() && !logs_.have_notes_copied())) {
    return;
  }
  is_announced_ = true;
  team_.io.publish(ledger);
  if (round_ && is_committing_checkpoint()) {
    end_round(round_->cost(committer_.proposed_at()), committer_.proposed_at());
  }
  review_backlog();
}

void EpochDriver::end_round(const CheckpointPace::Cost& cost, WallTime ended) {
  pace_.note_cost(cost);
  last_round_took_ = cost.standstill + cost.copying;
  wish_ = wish_ == Wish::kNone ? wish_ : Wish::kSoon;
  lacked_room_.reset();
  round_.reset();
  ++rounds_over_;
  // However long checkpoints take, the run gets some time to itself between them.
  next_checkpoint_ = std::max(round_began_ + pace_.interval(), ended + pace_.interval() / 2);
}

std::optional<EpochDriver::Loss> EpochDriver::on_obtained(HostId host, const Obtained& answer) {
  team_.receipts.on_obtained(host, answer);
  patrol_.on_obtained(host, answer);
  pruned_.take(host, answer);
  shelver_.on_obtained(host, answer);
  if (move_) {
    move_->on_obtained(host, answer);
  }
  std::optional<HostId> owner = logs_.on_obtained(host, answer);
  if (!owner && round_) {
    owner = round_->on_obtained(host, answer);
  }
  owner = owner ? owner : final_files_.on_obtained(host, answer);
  const bool is_of_repair = !owner && repair_.take(host, answer);
  // Nothing brings a final file back, so the hosts first finish their copies of the others.
  if (is_of_repair && (!answer.missing || is_final_file(*answer.missing))) {
    const std::optional<std::string> missing = repair_.missing_in_the_end();
    return missing ? std::optional(Loss{*missing, std::nullopt}) : std::nullopt;
  }
  if ((owner || is_of_repair || restore_.take(host, answer) || (tidying_ && tidying_->on_obtained(host, answer))) &&
      answer.missing) {
    return Loss{*answer.missing, owner};
  }
  return std::nullopt;
}

void EpochDriver::on_logged(HostId host, const Logged& notice) {
  team_.receipts.note(host, notice.log);
  logs_.on_logged(host, notice.log);
}

void EpochDriver::on_workers_seen(HostId host, const WorkerUsage& usage) {
  if (round_) {
    round_->on_usage(host, usage);
  }
  if (at_work_.insert(host).second && at_work_ == team_.runners) {
    team_.send(team_.runners, ExpectBeats{});
  }
}

void EpochDriver::on_held(HostId host, const Held& answer) {
  if (round_) {
    round_->on_held(host, answer, [this](Instant at) {
      roll_call_.stay_at(stays_ && at < kNever ? std::optional(at) : std::nullopt);
    });
  }
}

void EpochDriver::on_checkpointed(HostId host, const Checkpointed& answer) {
  std::ranges::for_each(answer.pieces, [&](const StoredFile& piece) { team_.receipts.note(host, piece); });
  if (round_) {
    round_->on_checkpointed(host, answer);
  }
}

void EpochDriver::on_gathered(const Gathered& gathered) {
  logs_.on_gathered(gathered);
  for (const WorkerSegment& segment : gathered.segments) {
    watermark_.add(segment.worker, segment.summary);
  }
}

void EpochDriver::advance(WallTime now, bool caught_up, const std::vector<Recovery>& recoveries) {
  knows_files_read_ |= caught_up;
  start_when_restored(proposal(), now);
  age_backlog(now, caught_up);
  logs_.advance(caught_up);
  announce_when_logged();
  advance_room(now);
  advance_move(now);
  advance_checkpoint(now);
  advance_patrol(now);
  if (caught_up && is_settled()) {
    shelver_.advance(proposal().ledger);
  }
  // A change of members must not wait while a whole log is copied to a new partner.
  if (!committer_.busy() && (is_announced_ || proposal().ledger.electorates.size() > 1) && !seat_members(now)) {
    commit_news(now, recoveries);
  }
}

std::map<Share, HostId> EpochDriver::homes() const {
  std::map<Share, HostId> homes;
  for (size_t worker = 0; worker < plan_.workers.size(); ++worker) {
    homes[deployment_.plan.workers[worker].host] = plan_.workers[worker].host;
  }
  return homes;
}

std::optional<Survivors> EpochDriver::survivors() const {
  if (!(stands_at_own_checkpoint() || (policy_.repeatable && allows_replays(plan_))) || !started_ ||
      !replaying_.empty() || is_cramped_ || proposal().ledger.outcome) {
    return std::nullopt;
  }
  return Survivors(
      deployment_.plan,
      {.homes = homes(), .checkpoint = checkpoint_number_, .checkpoints_ordered = team_.checkpoints_ordered},
      team_.epoch, proposal().manifest.id, stands_at_own_checkpoint());
}

void EpochDriver::begin_move(Move::Destination destination) {
  const engine::Heirs heirs = match_workers(deployment_.plan, homes(), destination.plan).heirs;
  engine::Plan arrivals = arrivals_in(destination.plan, deployment_.plan, heirs);
  move_.emplace(std::move(destination), std::move(arrivals));
}

void EpochDriver::drop_move() {
  if (move_ && !stays_) {
    move_.reset();
    team_.io.take_back_plan();
  }
}

void EpochDriver::advance_move(WallTime now) {
  if (wish_ != Wish::kSoon || round_ || !can_checkpoint()) {
    return;
  }
  if (!stays_) {
    const Move::Step step =
        move_ ? move_->advance(team_, proposal().manifest, last_round_took_, now) : Move::Step::kWait;
    if (step == Move::Step::kWait) {
      return;
    }
    stays_ = step == Move::Step::kLastCheckpoint;
  }
  checkpoint_soon();
}

Start EpochDriver::start_order(const Deployment& deployment, const History& history) const {
  Start start{deployment.plan, history.manifest.id, history.manifest.labels,
              files_read_since(history.manifest, kNever)};
  start.replay = deployment.replay;
  start.handover = deployment.handover;
  start.abridged_until = abridged_until(history.ledger);
  start.answers_given = team_.io.answers_given();
  unpack_inherited_versions(start.files_read, start.answers_given);
  for (const StoredFile& piece : history.manifest.pieces) {
    if (engine::pack_at(piece.name)) {
      start.packs.push_back(piece.name);
    }
  }
  return start;
}

void EpochDriver::start_when_restored(const History& history, WallTime now) {
  if (started_ || is_cramped_ || (awaits_pruning_ && !pruned_.done()) || !restore_.done()) {
    return;
  }
  if (!std::exchange(restored_, true)) {
    holdings_.claim(holdings_.to_restore(team_, history.manifest, deployment_.restored()));
  }
  if (!knows_files_read_) {
    return;
  }
  started_ = true;
  Start start = start_order(deployment_, history);
  start.permitted_until = roll_call_.permitted_until();
  team_.send(team_.runners, std::move(start));
  next_checkpoint_ = std::min(next_checkpoint_, now + pace_.first_interval(team_.epoch.number > policy_.first_epoch));
}

Fingerprints EpochDriver::files_read_since(const CheckpointManifest& manifest, Instant before) const {
  Fingerprints files_read = manifest.files_read;
  files_read.merge(team_.io.files_read(before));
  return files_read;
}

void EpochDriver::advance_checkpoint(WallTime now) {
  if (round_) {
    round_->tick(now);
  }
  if (const auto host = round_ ? round_->lacks_room() : std::nullopt; host && round_) {
    discarded_at_ = round_->id().at;
    team_.send(team_.keepers(), Discard{round_->id()});
    team_.io.warn(fmt::format("a checkpoint did not fit on {}'s disk, so a fault or `resume` goes back to an older one",
                              host_name(*host)));
    end_round(round_->cost(now), now);
    lacked_room_ = host;
    wish_ = std::min(wish_, Wish::kAfterCheckpoint);
  }
  // It may have the very room that is lacking, and once it is committed it may be unable to give way.
  if (is_cramped_ && round_ && round_->copied() && !is_committing_checkpoint()) {
    team_.send(team_.keepers(), Discard{round_->id()});
    round_.reset();
  }
  if (round_ && round_->was_refused() && stays_) {
    // Whoever waits for a last checkpoint would take the end of this round for one.
    round_.reset();
    checkpoint_soon();
  }
  if (round_ && round_->called_off()) {
    // The clock has not left the last checkpoint, so that one serves a move as well as a new one would.
    if (wish_ == Wish::kAfterCheckpoint && !lacked_room_) {
      wish_ = Wish::kSoon;
    }
    round_.reset();
    ++rounds_over_;
  }
  const bool is_due = next_checkpoint_ == WallTime{} ||
                      (now >= next_checkpoint_ && watermark_.frontier() >= policy_.no_checkpoint_before);
  // Workers that have yet to answer a Hold cannot take a new plan.
  if (!round_ && started_ && replaying_.empty() && has_committed_ && !is_cramped_ && is_due && !finishing() &&
      !proposal().ledger.outcome && !stands_at_own_checkpoint()) {
    next_checkpoint_ = now + pace_.interval();
    round_began_ = now;
    const Instant committed = proposal().ledger.checkpoint.at;
    round_.emplace(team_, watermark_, ++holds_, std::max(committed, discarded_at_), committed);
  }
}

void EpochDriver::advance_patrol(WallTime now) {
  if (repaired()) {
    const bool logs_are_whole = watermark_.frontier() == kNever;
    patrol_.advance(logs_are_whole, now, [&] {
      History history = proposal();
      if (!history.ledger.outcome) {
        history.ledger.logs_by_epoch.back().logs = logs_.secured();
      }
      return logs_are_whole ? history.ledger.logs() : history.files();
    });
  }
}

std::optional<Outcome> EpochDriver::joint_outcome() const {
  // The outcome's ledger is written over whatever it does not name of the logs, so nobody may still be reading that.
  return patrol_.has_read_all() && logs_.have_notes_gathered() ? final_files_.joint_outcome() : std::nullopt;
}

Instant EpochDriver::final_until(const Ledger& ledger, const CheckpointManifest& manifest) const {
  if (ledger.outcome) {
    return ledger.outcome->end;
  }
  if (!policy_.repeatable) {
    // Whatever follows the checkpoint may yet come out differently.
    return settled_until(manifest.id.at, manifest.unresolved);
  }
  return watermark_.frontier() == kNever ? ledger.shown_until : std::max(ledger.shown_until, watermark_.settled());
}

void EpochDriver::commit_news(WallTime now, const std::vector<Recovery>& recoveries) {
  const Ledger& last = proposal().ledger;
  // Until the old files have two copies again, nothing new may rest on them, and none may be pruned.
  std::optional<Outcome> outcome;
  std::optional<CheckpointManifest> manifest;
  // A drain may yet be refused, and until its host is voted out, users count on that host's rack.
  const bool names_more = !is_losing_a_rack();
  // Nor may anything rest on what lost workers have said, until their stand-ins have said the same.
  const bool may_go_further = repaired() && replaying_.empty() && names_more;
  if (may_go_further && !last.outcome) {
    outcome = joint_outcome();
    if (outcome) {
      manifest = CheckpointManifest{.id = {team_.epoch, kNever}};
    } else if (round_ && !is_cramped_) {
      manifest = round_->manifest(proposal().manifest, plan_.workers.size());
    }
    if (manifest) {
      manifest->files_read = files_read_since(proposal().manifest, manifest->id.at);
      checkpoint_number_ = team_.checkpoints_ordered;
    }
  }
  std::optional<Shelf> shelf =
      may_go_further && !manifest && is_settled() ? shelver_.next_shelf(proposal()) : std::nullopt;
  const bool urgent =
      last.electorates.size() > 1 || manifest || shelf || last.charter.revision != team_.io.charter().revision;
  // In a slow run, most commits only lengthen the logs. Those must not put off one that shows more.
  const bool shows_more = repaired() && final_until(last, proposal().manifest) > last.shown_until;
  if (!urgent && now < (shows_more ? committer_.moved_at() : committer_.proposed_at()) +
                           commit_gap(policy_, team_, now - began_)) {
    return;
  }

  Ledger next = last;
  next.add_electorate(last.electorates.back(), last.absentees_of(last.electorates.size() - 1),
                      [](const auto&, const auto&) { return true; });
  next.recoveries = recoveries;
  if (shelf) {
    next.shelf = *shelf;
    shelver_.on_proposed();
  }
  if (!last.outcome && names_more) {
    next.logs_by_epoch.back().logs = logs_.secured();
    next.outcome = std::move(outcome);
  }
  const CheckpointManifest& next_manifest = manifest ? *manifest : proposal().manifest;
  next.checkpoint = next_manifest.id;
  if (may_go_further) {
    next.shown_until = final_until(next, next_manifest);
    next.saved_until = team_.keeps_two_copies() ? next.shown_until : next.saved_until;
  }
  if (manifest || shelf || next.saved_until > last.saved_until) {
    broken_rule_ = find_broken_rule(next, next_manifest);
  }
  if (broken_rule_) {
    return;
  }
  if (manifest && !next.outcome) {
    const std::optional<LedgerBookmark> own = team_.io.bookmark_for(next);
    manifest->bookmark = own ? own : sightings_of(proposal().manifest.bookmark);
  }
  // A commit with no news still shows whether every disk is there and answering.
  const bool overdue = !complete() && now >= committer_.proposed_at() + policy_.host_timeout;
  if (urgent || overdue || next.logs_by_epoch != last.logs_by_epoch || next.shown_until != last.shown_until ||
      next.saved_until != last.saved_until) {
    manifest ? committer_.propose(History{std::move(next), std::move(*manifest)}, now)
             : committer_.propose(std::move(next), now);
  }
}

bool EpochDriver::complete() const {
  const Ledger& ledger = proposal().ledger;
  return ledger.outcome && !committer_.busy() && is_announced_ && patrol_.has_read_all() &&
         ledger.electorates.size() == 1 && (!team_.keeps_two_copies() || ledger.saved_until == ledger.outcome->end);
}

}  // namespace simclock::cluster
