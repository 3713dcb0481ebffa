#include "cluster/protocol/leader.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/overloaded.h"
#include "cluster/protocol/lineage.h"

namespace simclock::cluster {
namespace {

const Verdict kSuperseded{Verdict::Kind::kSuperseded, "another coordinator has taken over the run", Remedy::kSuccessor};
constexpr Duration kRestWhileKeptOut = 2s;
constexpr Duration kTimeToCallAgain = 1s;

bool seats_alike(const engine::Plan& one, const engine::Plan& other) {
  const auto seats_of = [](const engine::Plan& plan) {
    std::multiset<std::pair<HostId, std::set<GuestId>>> seats;
    for (const engine::WorkerSummary& worker : plan.workers) {
      seats.insert({worker.host, {worker.guests.begin(), worker.guests.end()}});
    }
    return seats;
  };
  return seats_of(one) == seats_of(other);
}

}  // namespace

void Leader::on_connected(HostId host, uint32_t machine, const Vote& vote) {
  roster_.connect(host, machine, now_);
  if (!vote.accepted) {
    away_with_copies_.erase(host);
  }
  // A rehearsal's epoch that a host would refuse must not be put to the vote.
  const bool outbids_rehearsal = rehearsal_ && vote.promised > rehearsal_->team().epoch;
  highest_epoch_ = std::max(highest_epoch_, vote.promised.number + (outbids_rehearsal ? 1 : 0));
  if (const History* own = scene().history; verdict_ || (own != nullptr && !meet(host, vote, own->ledger))) {
    return;
  }
  if (!has_led() && vote.accepted && policy_.passed_over.contains(vote.version())) {
    keep_out(host, "it has another history, which has lost a file");
  } else if (!election_ && !driver_) {
    votes_at_start_[host] = vote;
  } else if (election_ && vote.promised > epoch_) {
    call_election(true);
  } else if (election_) {
    ask_for_promise(host);
  }
}

// A coordinator keeps to the history that it began with. A mere promise to a rival proves nothing: that one may have
// found no quorum.
bool Leader::meet(HostId host, const Vote& vote, const Ledger& own) {
  const std::optional<Instant> saved_apart = saved_apart_from(own, vote);
  // It could not record that again, but has saved nothing that it would lose.
  if (!policy_.repeatable && saved_apart && vote.accepted &&
      !saved_apart_from(vote.ledger(), {.accepted = History{own}})) {
    io_.warn(fmt::format("the run has two histories, since disks were rolled back, but only that of {} was saved",
                         host_name(host)));
    const bool looks_again = policy_.surveyed && !policy_.is_deputy && !adopts_;
    end(looks_again ? Verdict{Verdict::Kind::kOutdated, kSuperseded.reason, Remedy::kSuccessor} : kSuperseded);
    return false;
  }
  compare_histories(own, {{host, vote}});
  const bool is_passed_over = policy_.passed_over.contains(vote.version());
  const bool is_outdone = vote.accepted && !is_passed_over && own.version.epoch.coordinator == policy_.coordinator &&
                          prevails(vote.accepted->ledger, own);
  // A deputy takes such a host in at once, or the caretakers and `stop` would go on heeding its ledger.
  const bool is_ahead =
      saved_apart && *saved_apart > proven_part_of(own).shown_until && !(is_passed_over && policy_.is_deputy);
  // A deputy leaves the other history to its successor. A command's folder has this one, so it records the rest again.
  if (policy_.is_deputy ? is_outdone || is_ahead : is_outdone && !is_of_other_history(vote, own)) {
    give_way_to(vote.version().epoch);
  } else if (is_ahead && !verdict_) {
    keep_out(host, "it has saved more of another history, and stays out until the run has come as far");
  }
  return !verdict_ && !is_ahead;
}

void Leader::keep_out(HostId host, const std::string& why) {
  roster_.of(host).refusal = why;
  roster_.disconnect(host, true, now_);
  if (election_) {
    election_->forget(host);
  } else if (membership_) {
    membership_->forget(host);
  }
  io_.drop(host, why, kRestWhileKeptOut);
}

// The coordinator that a user's command has come to replace may take that for a fault, and call elections of its own.
void Leader::give_way_to(Epoch rival) {
  const bool tries_again = policy_.surveyed && policy_.surveyed->first.epoch.coordinator == rival.coordinator &&
                           !policy_.is_deputy && !adopts_ && reading_ == Reading::kNotAsked;
  end(tries_again ? Verdict{Verdict::Kind::kOutdated, kSuperseded.reason, Remedy::kSuccessor} : kSuperseded);
}

// If the run goes on, the other history's hosts set it aside, and become members.
void Leader::compare_histories(const Ledger& ledger, const std::map<HostId, Vote>& votes) {
  if (const auto other = find_other_history(ledger, votes, policy_.repeatable)) {
    other->is_fatal ? end({Verdict::Kind::kFailed, other->text}) : io_.warn(other->text);
  }
}

std::optional<Verdict> Leader::objection_to(const Ledger& ledger) const {
  if (policy_.is_deputy && !ledger.custody.is_with_hosts()) {
    return Verdict{Verdict::Kind::kSuperseded, "the run is no longer left to its hosts", Remedy::kSuccessor};
  }
  if (const auto& surveyed = policy_.surveyed;
      surveyed && ledger.version > surveyed->first && !ledger.charter.says_the_same_as(surveyed->second)) {
    return Verdict{Verdict::Kind::kOutdated, "another coordinator keeps changing the run's hosts", Remedy::kSuccessor};
  }
  return std::nullopt;
}

Scene Leader::scene() const {
  const History* history = driver_ ? &driver_->proposal() : latest_ ? &*latest_ : nullptr;
  return {driver(), history, now_, recoveries_.clock_moved_at(), is_new_run_ && epoch_.number == 1};
}

void Leader::found(History seed) {
  is_new_run_ = seed.ledger.logs_by_epoch.empty();
  adopts_ = !is_new_run_;
  recoveries_.inherit(seed.ledger.recoveries);
  policy_.first_epoch = seed.ledger.version.epoch.number + 1;
  seed.ledger.custody = {};
  latest_ = std::move(seed);
  call_election();
  advance();
}

void Leader::resume(std::optional<Instant> reached, std::optional<History> recalled) {
  recalled_ = std::move(recalled);
  if (roster_.connected().empty()) {
    return fail_for({Obstacle::Kind::kNoMajority, "no majority: no host could join"}, kResumeAdvice);
  }
  const auto newest = newest_history(votes_at_start_);
  if (!newest) {
    const bool absent_hosts_have_it =
        reached.value_or(kStart) > kStart && roster_.connected() != roster_.where(&HostStanding::is_listed);
    return fail_for({Obstacle::Kind::kNoMajority, "no majority: no host that could join has this run's data"},
                    absent_hosts_have_it ? kResumeAdvice
                                         : ". If it was stopped as it began, `resume --as-new-run` starts it again");
  }
  compare_histories(newest->ledger, votes_at_start_);
  if (verdict_) {
    return;
  }
  // Asking for promises would stop a coordinator that is doing well on the other side of a partition.
  if (const auto reason = lacking_quorum(newest->ledger, votes_at_start_)) {
    return fail_for({Obstacle::Kind::kNoMajority, *reason}, "");
  }
  if (const auto objection = objection_to(newest->ledger)) {
    return end(*objection);
  }
  if (reached && !newest->ledger.outcome) {
    recoveries_.reached(std::max(*reached, newest->ledger.shown_until), now_);
    recoveries_.fault("coordinator", "the run was resumed", now_);
  }
  call_election();
}

std::optional<Survivors> Leader::survivors_of(const EpochDriver& driver) const {
  return driver.proposal().manifest.id == no_replay_from_ && !driver.stands_at_own_checkpoint() ? std::nullopt
                                                                                                : driver.survivors();
}

void Leader::call_election(bool keeps_workers) {
  if (driver_) {
    survivors_ = survivors_of(*driver_);
    latest_ = driver_->proposal();
    destination_ = driver_->destination() != nullptr ? std::optional(*driver_->destination()) : std::nullopt;
    membership_.reset();
    driver_.reset();
  }
  stops_ = false;
  cut_search_.reset();
  votes_at_start_.clear();
  // A rehearsal has one chance of being elected. Any other epoch's Prepare ends it.
  if (rehearsal_ && (rehearsal_->team().epoch == epoch_ || rehearsal_->team().epoch.number != highest_epoch_)) {
    rehearsal_.reset();
  }
  if (!keeps_workers || (rehearsal_ && !rehearsal_->replays())) {
    survivors_.reset();
  }
  epoch_ = rehearsal_ ? rehearsal_->team().epoch : Epoch{++highest_epoch_, policy_.coordinator};
  epoch_began_ = now_;
  election_.emplace(latest_ ? Candidate::kIncumbent : Candidate::kNewcomer);
  for (const HostId host : roster_.connected()) {
    ask_for_promise(host);
  }
}

void Leader::ask_for_promise(HostId host) {
  io_.send(host, {epoch_, Prepare{survivors_ && !recovery_.has_stalled_worker(host),
                                  survivors_ && survivors_->are_standing()}});
}

void Leader::on_notice(HostId host, const Notice& notice) {
  if (verdict_ || !roster_.is_connected(host)) {
    return;
  }
  roster_.of(host).last_heard = now_;
  if (const auto* heartbeat = std::get_if<Heartbeat>(&notice.body)) {
    if (driver_ && notice.epoch == epoch_ && !heartbeat->progress.workers.empty()) {
      driver_->on_workers_seen(host, heartbeat->usage);
    }
    return;
  }
  if (const auto* stock = std::get_if<Stock>(&notice.body)) {
    roster_.stocks().note(host, within(policy_.limits, *stock));
    if (driver_ && notice.epoch == epoch_) {
      act(recovery_.room().review_stock(*driver_, host));
    }
    return;
  }
  if (rehearsal_ && notice.epoch == rehearsal_->team().epoch) {
    rehearsal_->on_notice(host, notice);
    if (const auto* trouble = std::get_if<Trouble>(&notice.body); trouble != nullptr && rehearsal_->replays()) {
      no_replay_because_ = blame(host, trouble->reason);
    }
    // What spoils a rehearsal need not be the host's fault. If it is, it shows again in an epoch of its own.
    if (notice.epoch == epoch_ && std::holds_alternative<Trouble>(notice.body)) {
      call_election(true);
      return advance();
    }
  }
  if (const auto* stall = std::get_if<Stall>(&notice.body)) {
    if (stall->part == Stall::Part::kAgent || (driver_ && notice.epoch == epoch_)) {
      const Decision decision = recovery_.on_stall(scene(), host, *stall);
      if (!std::holds_alternative<GoOn>(decision)) {
        recoveries_.fault_began(now_ - stall->lasting);
      }
      act(decision);
    }
  } else if (std::holds_alternative<Outbid>(notice.body)) {
    if (notice.epoch > epoch_ && (election_ || (driver_ && driver_->depends_on(host)))) {
      give_way_to(notice.epoch);
    } else if (notice.epoch > epoch_ && driver_) {
      // A mere promise to a rival keeps the host out of this epoch, but not out of the next.
      highest_epoch_ = std::max(highest_epoch_, notice.epoch.number);
      driver_->stay_at_next_checkpoint();
    }
  } else if (notice.epoch == epoch_) {
    dispatch(host, notice);
  } else if (const auto* late = std::get_if<Trouble>(&notice.body); late != nullptr && election_) {
    if (const auto shortage = shortage_in(host, *late)) {
      recovery_.room().on_late_shortage(*shortage);
    } else if (late->kind == Trouble::Kind::kWorker || late->kind == Trouble::Kind::kCannotReplay) {
      // Its links closed with its workers, and another host was quicker to report that.
      roster_.forget_cuts(host);
    }
  }
  if (!is_for_roll_call(notice)) {
    advance();
  }
}

void Leader::dispatch(HostId host, const Notice& notice) {
  if (const auto* trouble = std::get_if<Trouble>(&notice.body)) {
    if (trouble->kind == Trouble::Kind::kCannotReplay) {
      recoveries_.give_up_replay(blame(host, trouble->reason));
      return call_election();
    }
    return act(recovery_.on_trouble(scene(), host, *trouble));
  }
  const auto* promise = std::get_if<Promised>(&notice.body);
  if (const History* own = scene().history;
      promise != nullptr && own != nullptr && !meet(host, promise->vote, own->ledger)) {
    return;
  }
  if (promise != nullptr && election_) {
    if (survivors_) {
      survivors_->on_promised(host, *promise);
    }
    return election_->on_promised(host, *promise);
  }
  if (const auto* answer = std::get_if<Probed>(&notice.body); answer != nullptr && cut_search_) {
    return cut_search_->on_probed(host, *answer);
  }
  if (!driver_ || !membership_) {
    return;
  }
  EpochDriver& driver = *driver_;
  Membership& membership = *membership_;
  std::visit(Overloaded{[&](const Accepted& answer) { driver.on_accepted(host, answer, now_); },
                        [&](const Obtained& answer) {
                          if (const auto loss = driver.on_obtained(host, answer)) {
                            !loss->owner&& is_final_file(loss->file)
                                ? fail_for(Obstacle::of_lost_file(loss->file), kResumeAdvice)
                                : act(recovery_.on_lost_file(scene(), *loss));
                          }
                        },
                        [&](const Probed& answer) { membership.on_probed(host, answer, now_); },
                        [&](const Promised& answer) { membership.on_promised(host, answer); },
                        [&](const Logged& logged) { driver.on_logged(host, logged); },
                        [&](const Listed& answer) { driver.on_listed(host, answer); },
                        [&](const engine::PermitWanted& wanted) { driver.on_permit_wanted(wanted.until); },
                        [&](const Present& answer) { driver.on_present(host, answer.until); },
                        [&](const Held& answer) { driver.on_held(host, answer); },
                        [&](const Checkpointed& answer) { driver.on_checkpointed(host, answer); },
                        [&](const Merged& answer) { driver.on_merged(host, answer); },
                        [&](const Copying&) { driver.on_copying(now_); },
                        [&](const engine::Replayed&) { driver.on_replayed(host); },
                        [&](const Done& done) { driver.on_done(host, done); }, [](const auto&) {}},
             notice.body);
}

void Leader::on_gathered(const Gathered& gathered) {
  if (driver_ && gathered.epoch == epoch_) {
    driver_->on_gathered(gathered);
    advance();
  }
}

void Leader::on_caught_up() {
  reading_ = Reading::kCaughtUp;
  advance();
}

void Leader::lose(HostId host, const std::string& cause, bool has_spoilt_log) {
  if (!verdict_) {
    leave_out({.host = host, .cause = cause, .has_spoilt_log = has_spoilt_log}, true);
    advance();
  }
}

void Leader::act(const Decision& decision) {
  std::visit(Overloaded{[](const GoOn&) {},
                        [this](const Restart& restart) {
                          note_fault(restart.lost, restart.cause, restart.since.value_or(now_));
                          // It would not have been a replay anyway.
                          no_replay_because_ = restart.keeps_workers ? no_replay_because_ : "";
                          call_election(restart.keeps_workers);
                          if (restart.cut.size() == 2) {
                            cut_search_.emplace(io_, roster_, epoch_, restart.cut, now_, policy_.host_timeout);
                          }
                        },
                        [this](const LeaveOut& leave) { leave_out(leave, false); },
                        [this](const MakeRoom& room) {
                          note_fault(host_name(room.host), room.cause, now_);
                          keep_back_leavers(room.cause);
                          if (driver_) {
                            driver_->make_room();
                          }
                        },
                        [this](const Verdict& verdict) { give_up(verdict); }},
             decision);
}

void Leader::note_fault(const std::string& lost, const std::string& cause, WallTime since) {
  last_cause_ = cause;
  recoveries_.fault(lost, cause, since);
}

void Leader::leave_out(const LeaveOut& decision, bool was_plain) {
  const auto& [host, cause, will_recur, has_spoilt_log] = decision;
  Duration rest = RetryPolicy::kRestAfterLoss;
  if (will_recur) {
    rest = std::max(RetryPolicy::kLeastRestAfterTrouble, roster_.of(host).troubles.strike(rest, 1min, now_));
    // Hosts that come back only to fail again must not keep the run waiting for ever.
    const Instant reached = scene().history != nullptr ? scene().history->ledger.final_until() : kStart;
    const bool has_served = std::exchange(roster_.of(host).troubled_at, reached) < reached;
    rested_at_ = awaiting_.empty()
                     ? std::max(rested_at_, now_ + (has_served ? rest : RetryPolicy::kLeastRestAfterTrouble))
                     : rested_at_;
  }
  if (!roster_.is_connected(host)) {
    return;
  }
  if (const History* history = scene().history; history != nullptr && has_spoilt_log) {
    note_copies_left(history->ledger.copies() - 1);
  }
  if (const auto verdict = recovery_.on_lost_host(scene(), host, cause)) {
    return end(*verdict);
  }
  roster_.disconnect(host, was_plain, now_);
  if (driver_ && driver_->depends_on(host)) {
    away_with_copies_.insert(host);
  }
  if (membership_) {
    membership_->forget(host);
  }
  io_.drop(host, cause, rest);
  votes_at_start_.erase(host);
  if (rehearsal_ && rehearsal_->team().members.contains(host)) {
    rehearsal_->spoil();
  }
  if (!election_ && !(driver_ && driver_->depends_on(host))) {
    return;
  }
  note_fault(host_name(host), blame(host, cause), roster_.last_heard(host));
  if (election_) {
    election_->forget(host);
    // A rival's election does that to sound hosts. With just the first that are back, one real loss could stop the run.
    if (!has_led() && was_plain && !roster_.of(host).went_silent) {
      called_again_.try_emplace(host, now_ + kTimeToCallAgain);
    }
  } else if (driver_ && driver_->can_dismiss(host) &&
             (!roster_.of(host).went_silent || driver_->hears_quorum_without(host, now_))) {
    // Only a silence can mean that this coordinator is the one that is cut off.
    recoveries_.resumed_from(recoveries_.high_water(), 0);
    driver_->dismiss(host, now_);
  } else {
    call_election(true);
  }
}

void Leader::tick(WallTime now) {
  // While this coordinator was stopped or busy, it could hear nobody.
  const Duration gap = now - std::exchange(now_, now);
  const bool was_away = gap > policy_.host_timeout / 2;
  back_at_ = was_away ? now_ : back_at_;
  recoveries_.tick(now_);
  for (const HostId host : Hosts(roster_.connected())) {
    if (was_away) {
      roster_.of(host).last_heard = now_;
    } else if (roster_.is_silent(host, now_)) {
      lose(host, fmt::format("silent for {:.3g} s", in_seconds(policy_.host_timeout)));
    }
  }
  const auto [late, waited] = awaited_voters();
  for (const HostId host : late) {
    act(verdict_ ? GoOn{} : recovery_.on_late_vote(scene(), host, waited, late.size() == 1));
  }
  if (gap > time_to_suspect() / 2) {
    next_rehearsal_ = std::max(next_rehearsal_, now_ + time_to_suspect());
  }
  if (membership_ && !verdict_ && !is_interrupted()) {
    membership_->advance(recoveries_.clock(), now_);
  }
  if (driver_ && !verdict_) {
    rehearsal_ ? review_rehearsal(*rehearsal_, *driver_) : consider_rehearsing(*driver_);
  }
  if (driver_ && !verdict_ && !rehearsal_ && !is_interrupted() && driver_->is_ready_to_move()) {
    prepare_move(*driver_);
  }
  advance();
}

std::pair<Hosts, Duration> Leader::awaited_voters() const {
  Hosts awaited = driver_ ? driver_->committer().awaited() : election_ ? roster_.connected() : Hosts{};
  if (election_) {
    std::erase_if(awaited, [&, &votes = election_->votes()](HostId host) { return votes.contains(host); });
  }
  const WallTime asked = std::max(driver_ ? driver_->committer().proposed_at() : epoch_began_, back_at_);
  return {std::move(awaited), now_ - asked};
}

std::optional<std::pair<HostId, Duration>> Leader::last_to_vote() const {
  const auto [awaited, waited] = awaited_voters();
  return awaited.size() == 1 ? std::optional(std::pair(*awaited.begin(), waited)) : std::nullopt;
}

std::optional<std::pair<HostId, Duration>> Leader::longest_silent() const {
  const Hosts& hosts = roster_.connected();
  const auto silent = std::ranges::min_element(hosts, {}, [this](HostId host) { return roster_.last_heard(host); });
  return silent == hosts.end() ? std::nullopt : std::optional(std::pair(*silent, now_ - roster_.last_heard(*silent)));
}

std::optional<CopyCount> Leader::count_copies() const {
  if (copies_left_ || !driver_) {
    return copies_left_ ? std::optional(CopyCount{*copies_left_, 1}) : std::nullopt;
  }
  const std::optional<CopyCount> count = driver_->count_copies();
  const std::optional<CopyCount>& at_hand = driver_->copies_at_hand();
  const bool are_too_few = at_hand && at_hand->hosts + away_with_copies_.size() < driver_->proposal().ledger.copies();
  return !count && are_too_few ? at_hand : count;
}

void Leader::note_lack_of_copies(const Holdings& holdings, const Ledger& ledger) {
  if (const auto count = holdings.count_copies(ledger, std::identity{}); count && count->hosts < policy_.copies) {
    note_copies_left(count->hosts);
  }
}

void Leader::interrupt() {
  if (interrupted_at_) {
    return end({Verdict::Kind::kInterrupted, "interrupted twice, so without a last checkpoint"});
  }
  interrupted_at_ = now_;
  stand_still_soon();
}

void Leader::stop_at_checkpoint() {
  if (!std::exchange(stops_, true)) {
    stand_still_soon();
  }
}

void Leader::stand_still_soon() {
  if (driver_) {
    driver_->stay_at_next_checkpoint();
    driver_->checkpoint_soon();
  }
  advance();
}

void Leader::replan() {
  wants_new_plan_ = true;
  if (driver_) {
    driver_->drop_move();
    driver_->wish_move(true);
  }
}

bool Leader::can_move() const {
  return driver_ && !verdict_ && !rehearsal_ && !is_interrupted() && driver_->is_settled() && !driver_->is_moving();
}

bool Leader::move_if(const std::function<bool(const engine::Plan&)>& is_worth_it) {
  EpochDriver& driver = driver_.value();
  driver.drop_move();
  engine::Plan plan = io_.plan_ahead(driver.team().members, driver.proposal().manifest);
  if (!is_worth_it(plan)) {
    io_.take_back_plan();
    return false;
  }
  replan();
  driver.begin_move({driver.team().members, roster_.barred(), std::move(plan)});
  return true;
}

void Leader::prepare_move(EpochDriver& driver) {
  Hosts members = driver.team().members;
  std::erase_if(members, [this](HostId host) { return roster_.of(host).is_leaving; });
  const Hosts barred = roster_.barred();
  if (const auto* present = driver.destination(); present != nullptr && present->members == members) {
    return;
  }
  driver.drop_move();
  try {
    engine::Plan plan = io_.plan_ahead(members, driver.proposal().manifest);
    // A host that has joined may get no guests after all.
    if (!wants_new_plan_ && seats_alike(plan, driver.plan())) {
      io_.take_back_plan();
      return driver.forgo_move();
    }
    driver.begin_move({std::move(members), barred, std::move(plan)});
  } catch (const InputError&) {
    // The election finds out which hosts must stay after all, or says why the run cannot go on.
    driver.stay_at_next_checkpoint();
  }
}

std::optional<Deployment> Leader::deploy(const Team& team, const CheckpointManifest& from) {
  const bool keeps_plan = rehearsal_ || (survivors_ && !survivors_->are_standing());
  const bool suits = destination_ && survivors_ && !keeps_plan && destination_->members == team.members &&
                     destination_->barred == roster_.barred();
  std::optional<Move::Destination> prepared = std::exchange(destination_, std::nullopt);
  if (prepared && !suits && !(rehearsal_ && !rehearsal_->replays())) {
    io_.take_back_plan();
  }
  if (keeps_plan) {
    return rehearsal_ ? rehearsal_->deployment() : survivors_->deploy(team, from);
  }
  engine::Plan plan = suits ? std::move(prepared->plan) : io_.plan(team.members, from);
  return survivors_ ? survivors_->hand_over(team, from, std::move(plan)) : Deployment{std::move(plan)};
}

HostAnswer Leader::drain(HostId host) {
  HostAnswer answer = membership_ && !verdict_ ? membership_->drain(host, now_) : HostAnswer{};
  if (answer.kind == HostAnswer::Kind::kDone) {
    forget(host);
  }
  return answer;
}

HostAnswer Leader::shelve(const HostRequest& request) {
  using enum HostAnswer::Kind;
  if (!driver_ || verdict_ || is_interrupted() || !driver_->is_settled()) {
    return {};
  }
  if (request.kind == HostRequest::Kind::kArchive) {
    return driver_->archive(request);
  }
  const CheckpointManifest& manifest = driver_->proposal().manifest;
  const uint32_t last = request.folder.last_epoch;
  if (has_passed(manifest, last)) {
    return {kDone};
  }
  if (manifest.id.epoch == epoch_ && manifest.id.at > kStart && !manifest.bookmark) {
    return {kRefused, "its guests have looked at too many of their hosts' files for a checkpoint to list"};
  }
  if (const auto host = driver_->lacked_room(); host && !driver_->checkpointing()) {
    driver_->checkpoint_soon();
    return {kRefused, blame(*host, "its disk has no room for the checkpoint that must come first")};
  }
  if (epoch_.number > last) {
    // None could pass those logs while the workers still repeat what is in them.
    if (recoveries_.clock() >= recoveries_.high_water() && recoveries_.clock() > manifest.id.at &&
        !driver_->checkpointing()) {
      driver_->checkpoint_soon();
    }
  } else if (survivors_of(*driver_) && !rehearsal_) {
    // The workers will log again all since the checkpoint, and the user has come because room is short.
    const Instant asked_at = seals_asked_at_.try_emplace(last, recoveries_.clock()).first->second;
    if (driver_->proposal().ledger.committed.checkpoint.at >= std::min(asked_at, recoveries_.clock())) {
      seals_asked_at_.clear();
      call_election(true);
    } else if (manifest.id.at < asked_at && !driver_->checkpointing()) {
      driver_->checkpoint_soon();
    }
  } else if (!wants_new_plan_) {
    replan();
  }
  return {};
}

void Leader::forget(HostId host) {
  if (membership_) {
    membership_->forget(host);
  }
  roster_.disconnect(host, true, now_);
  roster_.of(host) = HostStanding(policy_.host_timeout);
}

void Leader::keep_back_leavers(const std::string& why) {
  for (const HostId host : roster_.where(&HostStanding::is_leaving)) {
    roster_.of(host).keep_back(why, now_);
  }
}

void Leader::end(Verdict verdict) {
  if (!verdict_) {
    verdict_ = std::move(verdict);
  }
}

// Writing one takes as long as the guests are large, which is worth waiting for.
bool Leader::awaits_last_checkpoint(Duration waited) const {
  if (!driver_ || !driver_->running()) {
    return false;
  }
  if (driver_->rounds_over() != rounds_seen_ || driver_->proposal().ledger.outcome) {
    return true;
  }
  if (!driver_->checkpointing() || driver_->holding()) {
    return waited <= (driver_->finishing() ? kTimeToReachLastCheckpoint : kPatienceAfterInterrupt);
  }
  return waited <= kTimeToReachLastCheckpoint ||
         (driver_->can_checkpoint() && !driver_->is_short_of_checkpoint(recoveries_.clock()));
}

void Leader::advance() {
  if (!verdict_ && interrupted_at_ && !awaits_last_checkpoint(now_ - *interrupted_at_)) {
    end({Verdict::Kind::kInterrupted, "interrupted, and no last checkpoint could be taken"});
  }
  if (!verdict_ && election_) {
    advance_election(*election_);
  }
  if (!verdict_ && driver_) {
    advance_driver(*driver_);
  }
}

void Leader::advance_election(const Election& election) {
  if ((cut_search_ && !cut_search_->advance(now_)) || election.votes().size() < roster_.connected().size()) {
    return;
  }
  const auto is_awaited = [this](const auto& each) { return now_ < each.second && !roster_.is_connected(each.first); };
  if (!has_led() && std::ranges::any_of(called_again_, is_awaited)) {
    return;
  }
  if (cut_search_) {
    cut_search_->conclude();
    cut_search_.reset();
  }
  const bool has_proposed = latest_ && latest_->ledger.version.epoch.coordinator == policy_.coordinator;
  std::optional<History> history =
      has_proposed ? latest_ : newest_history(election.votes(), latest_ ? latest_ : recalled_);
  compare_histories(history ? history->ledger : Ledger{}, election.votes());
  note_lack_of_copies(election.holdings(), history ? history->ledger : Ledger{});
  if (const auto objection = history && !latest_ ? objection_to(history->ledger) : std::nullopt) {
    end(*objection);
  }
  if (verdict_) {
    return;
  }
  const auto obstacle = history ? recovery_.fallback().obstacle_to(election, *history, hosts_to_search())
                                : Obstacle{Obstacle::Kind::kNoMajority, "no majority: no host has this run's data"};
  if (history && history->ledger.version.epoch.number >= epoch_.number) {
    // Records are known by their epoch's number alone.
    highest_epoch_ = history->ledger.version.epoch.number;
    call_election();
  } else if (history && !obstacle) {
    start_driver(election, std::move(*history));
  } else if (obstacle && !awaits_missing_hosts(*obstacle)) {
    // That epoch fails too, but only once the other final files have their copies.
    history && obstacle->kind == Obstacle::Kind::kLostFinalFile && !adopts_
        ? start_driver(election, std::move(*history))
        : fail_for(*obstacle, kResumeAdvice);
  }
}

// A checkpoint that is given up is removed, and the repeat fails if a host's file that guests read before it has
// changed. So any host that is away may have the only way on. But a run that has been adopted keeps its own files.
size_t Leader::hosts_to_search() const {
  return adopts_ && reading_ == Reading::kNotAsked ? 0 : roster_.where(&HostStanding::is_listed).size();
}

bool Leader::awaits_missing_hosts(const Obstacle& obstacle) {
  awaiting_ = obstacle.reason;
  // It may be the deputy that is cut off, and no other host takes over while one still hears it.
  const bool makes_way = policy_.is_deputy && obstacle.kind == Obstacle::Kind::kNoMajority && latest_ &&
                         has_quorum({undrained_hosts(latest_->ledger.charter)}, latest_->ledger.electorates.back());
  const int timeouts = makes_way || roster_.where(&HostStanding::went_silent).empty() ? 1 : kTimeoutsToAwaitSilent;
  return now_ < std::max({epoch_began_, back_at_, rested_at_}) + timeouts * policy_.host_timeout;
}

void Leader::fail_for(const Obstacle& obstacle, const std::string& advice) {
  Verdict verdict{Verdict::Kind::kFailed, obstacle.reason + roster_.explain_absences(last_cause_) + advice,
                  Remedy::kMoreHosts,
                  obstacle.kind == Obstacle::Kind::kLostLog || obstacle.kind == Obstacle::Kind::kLostFinalFile};
  if (obstacle.kind == Obstacle::Kind::kNoMajority && !roster_.where(&HostStanding::is_full).empty()) {
    verdict.cause = FailureCause::kFullDisks;
  }
  obstacle.kind == Obstacle::Kind::kNoMajority ? end(verdict) : give_up(verdict);
}

void Leader::give_up(Verdict verdict) {
  if (verdict.remedy == Remedy::kMoreHosts && roster_.connected() == roster_.where(&HostStanding::is_listed)) {
    verdict.remedy = Remedy::kNone;
  }
  end(std::move(verdict));
}

void Leader::start_driver(const Election& election, History history) {
  Team team{io_, roster_, epoch_, voters_of(election.votes()), roster_.reachable_group(roster_.connected(), now_)};
  team.wanted_copies = policy_.copies;
  set_aside_leavers(team, roster_, now_);
  if (const auto why = history.ledger.outcome
                           ? std::nullopt
                           : roster_.find_lack_of_runners(team.members, history.ledger.shown_until)) {
    const Obstacle obstacle{Obstacle::Kind::kNoRunner, "no host can run the guests: " + *why};
    return awaits_missing_hosts(obstacle) ? void() : fail_for(obstacle, kResumeAdvice);
  }
  roster_.stocks().recall(history.manifest);
  const Instant reached = std::max(recoveries_.high_water(), history.ledger.shown_until);
  const Decision decision = recovery_.room().judge(team, history, reached, policy_.no_checkpoint_before);
  const auto* leave = std::get_if<LeaveOut>(&decision);
  handing_over_ = leave != nullptr && team.members.size() == 2 ? std::optional(*leave) : std::nullopt;
  if (handing_over_) {
    team.members.erase(handing_over_->host);
  } else if (!std::holds_alternative<GoOn>(decision)) {
    act(decision);
    return advance();
  }
  if (recovery_.fallback().apply(election, history, epoch_, hosts_to_search())) {
    // Twice as far, so that no more than half of all work is ever repeated for a lack of room.
    policy_.no_checkpoint_before = reached + std::min(reached - kStart, kNever - reached);
  }
  if (rehearsal_ && !rehearsal_->was_right(team, history, survivors_)) {
    return call_election(true);
  }
  Deployment deployment;
  try {
    if (!history.ledger.outcome) {
      recovery_.avoid_stalling_hosts(team.members, history.manifest, now_);
      auto chosen = deploy(team, history.manifest);
      if (!chosen) {
        // A new plan counts on the room that they hold.
        return call_election();
      }
      deployment = std::move(*chosen);
      io_.adopt(team.members, deployment.placed());
    }
  } catch (const InputError& error) {
    return give_up(
        {scene().nothing_has_run() ? Verdict::Kind::kUnfit : Verdict::Kind::kFailed, error.what(), Remedy::kMoreHosts});
  }
  if (!latest_) {
    recoveries_.inherit(history.ledger.recoveries);
  }
  if (no_replay_from_ == history.manifest.id && !no_replay_because_.empty()) {
    recoveries_.explain(no_replay_because_);
  }
  no_replay_because_.clear();
  recovery_.begin_epoch(deployment.placed());
  // An earlier coordinator may have lost a host, and not yet made its copies again.
  away_with_copies_.merge(latest_ ? history.ledger.members() : hosts_of(undrained_hosts(history.ledger.charter)));
  std::erase_if(away_with_copies_, [&](HostId host) { return team.voters.contains(host); });
  // One that is being drained is not lost.
  Hosts present = team.members;
  present.insert(team.leaving.begin(), team.leaving.end());
  recoveries_.note_members(history.ledger.members(), present);
  history.ledger.recoveries = recoveries_.entries();
  if (Custody& custody = history.ledger.custody; !policy_.is_deputy && custody.holder != Custody::Holder::kCommand) {
    custody = {.term = custody.term, .since = epoch_.number};
  }
  if (!team.keeps_two_copies()) {
    std::map<HostId, Vote> others = election.votes();
    others.erase(*team.members.begin());
    history.ledger.saved_until = saved_beside_lone_host(history.ledger, others);
  }
  latest_ = driver_
                .emplace(std::move(team), policy_, std::move(history), std::move(deployment), election.holdings(),
                         is_new_run_ || reading_ == Reading::kCaughtUp, now_)
                .proposal();
  membership_.emplace(*driver_, roster_);
  election_.reset();
  survivors_.reset();
  no_replay_from_.reset();
  awaiting_.clear();
  rounds_seen_ = 0;
  wants_new_plan_ = false;
  if (rehearsal_) {
    for (const auto& [host, notice] : rehearsal_->reports()) {
      dispatch(host, notice);
    }
    rehearsal_.reset();
  }
}

void Leader::advance_driver(EpochDriver& driver) {
  if (driver.repaired()) {
    copies_left_.reset();
    away_with_copies_.clear();
  }
  for (const Shortage& refusal : driver.refusals()) {
    act(recovery_.room().on_shortage(driver, refusal));
  }
  if (driver.has_made_room()) {
    return call_election();
  }
  if (handing_over_ && driver.repaired() && !driver.depends_on(handing_over_->host)) {
    leave_out(*std::exchange(handing_over_, std::nullopt), false);
  }
  // Only a commit settles which of the earlier ledgers this coordinator goes on from. Another run's results become
  // this one's only once it is sure to have all that it needs.
  if (reading_ == Reading::kNotAsked && driver.has_committed() && (!adopts_ || driver.repaired())) {
    reading_ = Reading::kAsked;
    io_.catch_up(driver.proposal());
  }
  if (driver.running() && !driver.is_cramped()) {
    const Ledger& ledger = driver.proposal().ledger;
    recoveries_.resumed_from(ledger.outcome ? ledger.outcome->end : ledger.checkpoint.at, driver.guests_repeated());
  }
  driver.advance(now_, reading_ == Reading::kCaughtUp, recoveries_.entries());
  if (const Decision decision = recovery_.review_saving(scene()); !std::holds_alternative<GoOn>(decision)) {
    act(decision);
  } else if (driver.complete() && reading_ == Reading::kCaughtUp) {
    end({Verdict::Kind::kEnded, ""});
  } else if (driver.stands_at_own_checkpoint() && !is_interrupted()) {
    // The clock stands still, and the next epoch's first commit serves as well as this one.
    call_election(true);
  } else if (std::exchange(rounds_seen_, driver.rounds_over()) != driver.rounds_over() &&
             !driver.proposal().ledger.outcome) {
    after_checkpoint(driver);
  }
}

// This is the moment when a new epoch costs least.
void Leader::after_checkpoint(EpochDriver& driver) {
  if (!roster_.where([this](const HostStanding& its) { return its.is_avoided && !its.stalls.avoids(now_); }).empty() &&
      !std::exchange(wants_new_plan_, true)) {
    driver.wish_move(true);
  }
  for (const HostId host : driver.lacked_room() ? driver.team().runners : Hosts{}) {
    if (HostStanding& its = roster_.of(host); its.is_leaving) {
      its.keep_back("the disks have no room for the checkpoint by which its guests would move", now_);
    }
  }
  if (is_interrupted()) {
    end({Verdict::Kind::kInterrupted,
         driver.lacked_room() ? "interrupted, and a last checkpoint did not fit on the disk" : "interrupted"});
  } else if (const auto host = driver.lacked_room(); recovery_.room().moves_to_make_room(driver) && host) {
    act(Restart{host_name(*host), blame(*host, "its disk has no room for a checkpoint")});
  } else if (driver.stays_at_checkpoint() ||
             (wants_new_plan_ && driver.lacked_room() && driver.proposal().ledger.checkpoint.epoch == epoch_)) {
    call_election();
  } else {
    driver.go_on();
  }
}

}  // namespace simclock::cluster
