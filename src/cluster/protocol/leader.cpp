#include "cluster/protocol/leader.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/overloaded.h"
#include "cluster/protocol/lineage.h"

namespace simclock::cluster {
namespace {

// Faults of one kind, with no progress between them, after which the run is given up.
constexpr uint32_t kMostWorkerDeaths = 4;
constexpr uint32_t kMostCuts = 16;
constexpr uint32_t kMostLosses = 64;
// A host that is needed must be called as soon as it may be back, however often it has gone.
constexpr Duration kRestAfterLoss = 250ms;
// A host that has just failed in a way that it reports itself is likely to do so again.
constexpr Duration kRestAfterTrouble = 2s;
constexpr Duration kTimeToForgetTrouble = 1min;
// Long enough, in host timeouts, for the next cuts of the same partition to show.
constexpr int kTimeoutsToBelieveCut = 12;
// A partition or a reboot often ends within this many host timeouts.
constexpr int kTimeoutsToAwaitSilent = 12;
// For a host that the run cannot do without, and for one that is late with its vote and does not know why.
constexpr int kTimeoutsToSync = 24;
// A guest that never makes a call keeps its worker from holding for a checkpoint.
constexpr Duration kPatienceAfterInterrupt = 5s;

constexpr const char* kResumeAdvice = "; if lost hosts come back, `simclock resume` can go on";
const Verdict kSuperseded{Verdict::Kind::kSuperseded, "another coordinator has taken over the run"};

std::string left_out(const Ledger& ledger, const Hosts& members) {
  std::vector<std::string> names;
  for (const auto& [host, disk] : ledger.electorates.empty() ? Electorate{} : ledger.electorates.back()) {
    if (!members.contains(host)) {
      names.push_back(host_name(host));
    }
  }
  return fmt::format("{}", fmt::join(names, ", "));
}

}  // namespace

void Leader::on_connected(HostId host, uint32_t machine, const Vote& vote) {
  roster_.connect(host, machine, now_);
  highest_epoch_ = std::max(highest_epoch_, vote.promised.number);
  if (latest_) {
    compare_histories((term_ ? term_->proposal() : *latest_).ledger, {{host, vote}});
  }
  if (verdict_) {
    return;
  }
  if (!election_ && !term_) {
    votes_at_start_[host] = vote;
  } else if (belongs_to_rival(vote)) {
    end(kSuperseded);
  } else if (election_ && vote.promised > epoch_) {
    call_election();
  } else if (election_) {
    world_.send(host, {epoch_, Prepare{}});
  }
}

// A mere promise to a rival proves nothing: it may have found no quorum.
bool Leader::belongs_to_rival(const Vote& vote) const {
  return latest_ && vote.accepted &&
         vote.accepted->ledger.version > (term_ ? term_->proposal() : *latest_).ledger.version &&
         latest_->ledger.version.epoch.coordinator == policy_.coordinator;
}

// If the run goes on, the other history's hosts become members, and drop what they have of it.
void Leader::compare_histories(const Ledger& ledger, const std::map<HostId, Vote>& votes) {
  if (const auto finding = find_other_history(ledger, votes, policy_.repeatable)) {
    policy_.repeatable ? world_.warn(*finding) : end({Verdict::Kind::kFailed, *finding});
  }
}

bool Leader::nothing_has_run() const {
  return is_new_run_ && epoch_.number == 1 && (!term_ || term_->proposal().files().empty());
}

void Leader::found(History seed) {
  is_new_run_ = seed.ledger.stretches.empty();
  adopts_ = !is_new_run_;
  recoveries_.inherit(seed.ledger.recoveries);
  latest_ = std::move(seed);
  call_election();
  advance();
}

void Leader::resume(Instant reached) {
  const auto newest = newest_history(votes_at_start_);
  if (!newest) {
    return end({Verdict::Kind::kFailed, "no majority: none of the hosts that answer has this run's data"});
  }
  compare_histories(newest->ledger, votes_at_start_);
  if (verdict_) {
    return;
  }
  // Asking for promises would stop a coordinator that is doing well on the other side of a partition.
  if (const auto reason = lacking_quorum(newest->ledger, votes_at_start_)) {
    return end({Verdict::Kind::kFailed, *reason});
  }
  if (!newest->ledger.outcome) {
    recoveries_.reached(std::max(reached, newest->ledger.shown_until), now_);
    recoveries_.fault("coordinator", "the run was resumed", now_);
  }
  call_election();
}

void Leader::call_election() {
  if (term_) {
    latest_ = term_->proposal();
    term_.reset();
  }
  votes_at_start_.clear();
  // A rehearsal has one chance of being elected. Any other epoch's Prepare ends it.
  if (rehearsal_ && (rehearsal_->team().epoch == epoch_ || rehearsal_->team().epoch.number != highest_epoch_)) {
    rehearsal_.reset();
  }
  epoch_ = rehearsal_ ? rehearsal_->team().epoch : Epoch{++highest_epoch_, policy_.coordinator};
  epoch_began_ = now_;
  election_.emplace();
  for (const HostId host : roster_.connected()) {
    world_.send(host, {epoch_, Prepare{}});
  }
}

void Leader::on_notice(HostId host, const Notice& notice) {
  if (verdict_ || !roster_.is_connected(host)) {
    return;
  }
  roster_.heard(host, now_);
  if (std::holds_alternative<Heartbeat>(notice.body)) {
    return;
  }
  if (rehearsal_ && notice.epoch == rehearsal_->team().epoch) {
    rehearsal_->on_notice(host, notice, now_);
  }
  if (const auto* stall = std::get_if<Stall>(&notice.body)) {
    if (stall->part == Stall::Part::kAgent || (term_ && notice.epoch == epoch_)) {
      on_stall(host, *stall);
    }
  } else if (std::holds_alternative<Outbid>(notice.body)) {
    if (notice.epoch > epoch_ && (election_ || (term_ && term_->depends_on(host)))) {
      end(kSuperseded);
    }
  } else if (notice.epoch == epoch_) {
    dispatch(host, notice);
  }
  advance();
}

void Leader::dispatch(HostId host, const Notice& notice) {
  if (const auto* trouble = std::get_if<Trouble>(&notice.body)) {
    return on_trouble(host, *trouble);
  }
  if (const auto* promise = std::get_if<Promised>(&notice.body); promise != nullptr && election_) {
    return election_->on_promised(host, *promise);
  }
  if (!term_) {
    return;
  }
  Term& term = *term_;
  std::visit(Overloaded{[&](const Accepted& answer) { term.on_accepted(host, answer); },
                        [&](const Obtained& answer) {
                          if (const auto loss = term.on_obtained(host, answer)) {
                            on_loss(*loss);
                          }
                        },
                        [&](const Logged& logged) { term.on_logged(host, logged); },
                        [&](const Listed& answer) { term.on_listed(host, answer, now_); },
                        [&](const Held& answer) { term.on_held(host, answer); },
                        [&](const Checkpointed& answer) { term.on_checkpointed(host, answer); },
                        [&](const Done& done) { term.on_done(host, done); }, [](const auto&) {}},
             notice.body);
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
  stalls_.convict(host, now_);
  recoveries_.fault_began(now_ - stall.lasting);
  if (is_worker) {
    restarting_ = host;
    on_trouble(host, {Trouble::Kind::kWorker, stall.describe()});
  } else {
    remove_host(host, stall.describe(), kRestAfterLoss);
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
  const History* history = term_ ? &term_->proposal() : latest_ ? &*latest_ : nullptr;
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

void Leader::on_loss(const Term::Loss& loss) {
  if (loss.owner) {
    suspend(*loss.owner, describe_spoilt_copy(loss.file));
  } else {
    end({Verdict::Kind::kFailed, describe_lost_file(loss.file)});
  }
}

void Leader::on_trouble(HostId host, const Trouble& trouble) {
  const std::string cause = fmt::format("{}: {}", host_name(host), trouble.reason);
  switch (trouble.kind) {
    case Trouble::Kind::kCountingNeeded:
      counted_sites_.push_back(trouble.site);
      return call_election();
    case Trouble::Kind::kHost:
      if (nothing_has_run()) {
        return end({Verdict::Kind::kUnfit, cause});
      }
      [[fallthrough]];
    case Trouble::Kind::kDisk:
      return suspend(host, trouble.reason);
    case Trouble::Kind::kWorker:
      if (keeps_failing(worker_deaths_, kMostWorkerDeaths)) {
        return end({Verdict::Kind::kFailed, "workers keep dying, last on " + cause});
      }
      // The last try is without the host, in case the fault is its own.
      if (worker_deaths_ + 1 == kMostWorkerDeaths && roster_.connected().size() > 2) {
        return suspend(host, trouble.reason);
      }
      return recover(host_name(host), cause, now_);
    case Trouble::Kind::kPeer:
      if (keeps_failing(cuts_, kMostCuts)) {
        // A host that is no member is only ever called for a file that no member has.
        const bool for_last_copy = term_ && !term_->team().members.contains(trouble.peer);
        return end({Verdict::Kind::kFailed,
                    for_last_copy
                        ? fmt::format("both copies of a file are gone or out of reach ({}){}", cause, kResumeAdvice)
                        : "hosts keep losing each other, last " + cause});
      }
      roster_.report_cut(host, trouble.peer, now_, kTimeoutsToBelieveCut * policy_.host_timeout);
      // Both ends may still answer us, so only the clock shows when the cut began.
      return recover(host_name(trouble.peer), cause, recoveries_.clock_moved_at().value_or(now_));
  }
}

bool Leader::keeps_failing(uint32_t& count, uint32_t limit) {
  if (term_ && term_->proposal().ledger.shown_until > counted_since_) {
    counted_since_ = term_->proposal().ledger.shown_until;
    worker_deaths_ = cuts_ = losses_ = 0;
  }
  return ++count >= limit;
}

void Leader::lose(HostId host, const std::string& cause) {
  if (term_ && term_->depends_on(host) && keeps_failing(losses_, kMostLosses)) {
    end({Verdict::Kind::kFailed,
         fmt::format("hosts keep failing, last {}: {}{}", host_name(host), cause, kResumeAdvice)});
  }
  if (!verdict_) {
    remove_host(host, cause, kRestAfterLoss);
    advance();
  }
}

void Leader::suspend(HostId host, const std::string& cause) {
  remove_host(host, cause,
              std::max(kRestAfterTrouble, suspensions_[host].strike(kRestAfterLoss, kTimeToForgetTrouble, now_)));
}

void Leader::remove_host(HostId host, const std::string& cause, Duration rest) {
  if (!roster_.is_connected(host)) {
    return;
  }
  roster_.disconnect(host, is_silent(host), now_);
  world_.drop(host, cause, rest);
  votes_at_start_.erase(host);
  if (rehearsal_ && rehearsal_->team().members.contains(host)) {
    rehearsal_->spoil();
  }
  const std::string full_cause = fmt::format("{}: {}", host_name(host), cause);
  if (election_) {
    election_->forget(host);
    last_cause_ = full_cause;
    recoveries_.fault(host_name(host), full_cause, roster_.last_heard(host));
  } else if (term_ && term_->can_dismiss(host)) {
    last_cause_ = full_cause;
    recoveries_.fault(host_name(host), full_cause, roster_.last_heard(host));
    recoveries_.resumed_from(recoveries_.high_water());
    term_->dismiss(host, now_);
  } else if (term_ && term_->depends_on(host)) {
    recover(host_name(host), full_cause, roster_.last_heard(host));
  }
}

void Leader::recover(const std::string& lost, const std::string& cause, WallTime since) {
  last_cause_ = cause;
  recoveries_.fault(lost, cause, since);
  call_election();
}

void Leader::on_gathered(const Gathered& gathered) {
  if (term_ && gathered.epoch == epoch_) {
    term_->on_gathered(gathered);
    advance();
  }
}

void Leader::on_caught_up() {
  reading_ = Reading::kCaughtUp;
  advance();
}

bool Leader::is_silent(HostId host) const { return now_ - roster_.last_heard(host) > policy_.host_timeout; }

void Leader::tick(WallTime now) {
  // While this coordinator was stopped or busy, it could hear nobody.
  const Duration gap = now - std::exchange(now_, now);
  const bool was_away = gap > policy_.host_timeout / 2;
  back_at_ = was_away ? now_ : back_at_;
  for (const HostId host : Hosts(roster_.connected())) {
    if (was_away) {
      roster_.heard(host, now_);
    } else if (is_silent(host)) {
      lose(host, fmt::format("silent for {:.3g} s", in_seconds(policy_.host_timeout)));
    }
  }
  give_up_on_last_voter();
  if (gap > time_to_suspect() / 2) {
    next_rehearsal_ = std::max(next_rehearsal_, now_ + time_to_suspect());
  }
  if (term_ && !verdict_) {
    rehearsal_ ? review_rehearsal(*rehearsal_) : consider_rehearsing(*term_);
  }
  advance();
}

void Leader::give_up_on_last_voter() {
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

std::optional<std::pair<HostId, Duration>> Leader::last_to_vote() const {
  Hosts awaited = term_ ? term_->committer().awaited() : roster_.connected();
  if (election_) {
    std::erase_if(awaited, [&, &votes = election_->votes()](HostId host) { return votes.contains(host); });
  }
  const WallTime asked = std::max(term_ ? term_->committer().proposed_at() : epoch_began_, back_at_);
  return awaited.size() == 1 ? std::optional(std::pair(*awaited.begin(), now_ - asked)) : std::nullopt;
}

std::optional<std::pair<HostId, Duration>> Leader::longest_silent() const {
  const Hosts& hosts = roster_.connected();
  const auto silent = std::ranges::min_element(hosts, {}, [this](HostId host) { return roster_.last_heard(host); });
  return silent == hosts.end() ? std::nullopt : std::optional(std::pair(*silent, now_ - roster_.last_heard(*silent)));
}

void Leader::interrupt() {
  if (interrupted_at_) {
    return end({Verdict::Kind::kInterrupted, "interrupted twice, so without a last checkpoint"});
  }
  interrupted_at_ = now_;
  replan();
}

void Leader::replan() {
  wants_new_plan_ = true;
  if (term_) {
    term_->checkpoint_soon();
  }
  advance();
}

void Leader::end(Verdict verdict) {
  if (!verdict_) {
    verdict_ = std::move(verdict);
  }
}

void Leader::advance() {
  if (!verdict_ && interrupted_at_ &&
      (!term_ || !term_->running() || (term_->holding() && now_ > *interrupted_at_ + kPatienceAfterInterrupt))) {
    end({Verdict::Kind::kInterrupted, "interrupted, and no last checkpoint could be taken"});
  }
  if (!verdict_ && election_) {
    advance_election(*election_);
  }
  if (!verdict_ && term_) {
    advance_term(*term_);
  }
}

void Leader::advance_election(const Election& election) {
  if (election.votes().size() < roster_.connected().size()) {
    return;
  }
  std::optional<History> history = newest_history(election.votes(), latest_);
  compare_histories(history ? history->ledger : Ledger{}, election.votes());
  if (verdict_ ||
      std::ranges::any_of(election.votes(), [this](const auto& each) { return belongs_to_rival(each.second); })) {
    return end(kSuperseded);
  }
  const auto obstacle = history ? election.obstacle(*history) : "no majority: no host has this run's data";
  if (history && history->ledger.version.epoch.number >= epoch_.number) {
    // Records are known by their epoch's number alone.
    highest_epoch_ = history->ledger.version.epoch.number;
    call_election();
  } else if (history && !obstacle) {
    begin_term(election, std::move(*history));
  } else if (obstacle) {
    await_missing_hosts(*obstacle);
  }
}

void Leader::await_missing_hosts(const std::string& obstacle) {
  awaiting_ = obstacle;
  const Duration patience = policy_.host_timeout * (roster_.any_silent() ? kTimeoutsToAwaitSilent : 1);
  if (now_ >= std::max(epoch_began_, back_at_) + patience) {
    end({Verdict::Kind::kFailed,
         fmt::format("{}{}{}", obstacle, last_cause_.empty() ? "" : " (" + last_cause_ + ")", kResumeAdvice)});
  }
}

void Leader::begin_term(const Election& election, History history) {
  Team team{world_, roster_, epoch_, voters_of(election.votes()), roster_.reachable_group(roster_.connected(), now_)};
  team.counted_sites = counted_sites_;
  if (rehearsal_ && !rehearsal_->was_right(team, history)) {
    return call_election();
  }
  engine::Plan plan;
  try {
    if (!history.ledger.outcome) {
      plan = rehearsal_ ? rehearsal_->plan() : world_.plan(team.members);
      world_.adopt(team.members, plan);
    }
  } catch (const InputError& error) {
    return end({nothing_has_run() ? Verdict::Kind::kUnfit : Verdict::Kind::kFailed, error.what()});
  }
  if (!latest_) {
    recoveries_.inherit(history.ledger.recoveries);
  }
  recoveries_.note_left_out(left_out(history.ledger, team.members));
  history.ledger.recoveries = recoveries_.entries();
  latest_ = term_.emplace(std::move(team), policy_, std::move(history), std::move(plan), election.holdings(), now_)
                .proposal();
  election_.reset();
  awaiting_.clear();
  restarting_.reset();
  rounds_seen_ = 0;
  wants_new_plan_ = false;
  if (rehearsal_) {
    for (const auto& [host, notice] : rehearsal_->reports()) {
      dispatch(host, notice);
    }
    rehearsal_.reset();
  }
}

void Leader::advance_term(Term& term) {
  // Only a commit settles which of the earlier ledgers this coordinator goes on from. Another run's results become
  // this one's only once it is sure to have all that it needs.
  if (reading_ == Reading::kNotAsked && term.has_committed() && (!adopts_ || term.repaired())) {
    reading_ = Reading::kAsked;
    world_.catch_up(term.proposal().ledger);
  }
  if (term.running()) {
    const Ledger& ledger = term.proposal().ledger;
    recoveries_.resumed_from(ledger.outcome ? ledger.outcome->end : ledger.checkpoint.at);
  }
  term.advance(now_, reading_ == Reading::kCaughtUp, recoveries_.entries());
  if (term.complete() && reading_ == Reading::kCaughtUp) {
    end({Verdict::Kind::kEnded, ""});
  } else if (std::exchange(rounds_seen_, term.rounds_over()) != term.rounds_over() && !term.proposal().ledger.outcome) {
    after_checkpoint(term);
  }
}

bool Leader::has_hosts_to_add(const Term& term) const {
  Hosts candidates = roster_.trusted(now_);
  candidates.insert(term.team().members.begin(), term.team().members.end());
  return roster_.reachable_group(candidates, now_).size() > term.team().members.size();
}

// This is the moment when a new epoch costs least.
void Leader::after_checkpoint(const Term& term) {
  if (interrupted_at_) {
    end({Verdict::Kind::kInterrupted,
         term.lacked_room() ? "interrupted, and a last checkpoint did not fit on the disk" : "interrupted"});
  } else if (term.proposal().ledger.checkpoint.epoch == epoch_ && (wants_new_plan_ || has_hosts_to_add(term))) {
    call_election();
  }
}

}  // namespace simclock::cluster
