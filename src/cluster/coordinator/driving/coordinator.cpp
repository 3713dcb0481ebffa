#include "cluster/coordinator/driving/coordinator.h"

#include <fmt/format.h>
#include <malloc.h>

#include <algorithm>
#include <mutex>

#include "base/error.h"
#include "base/parallel.h"
#include "cluster/agent/traits.h"
#include "cluster/coordinator/driving/killed_tries.h"
#include "cluster/coordinator/driving/site.h"
#include "cluster/protocol/lineage.h"
#include "cluster/transport/wire.h"
#include "engine/plan/cost_model.h"
#include "scenario/units.h"

namespace simclock::cluster {
namespace {

constexpr Duration kTickEvery = 10ms;
constexpr int kRestPerReview = 20;
constexpr Duration kLookAtDisksEvery = 500ms;
// A reader waits for one host at a time, so with few of them a commit would wait for many hosts in turn.
constexpr size_t kReaders = 256;
// A tick looks at every host several times.
constexpr Duration kRestPerHostInATick = 50us;

// Whatever is done by the clock alone may be this late.
Duration longest_sleep(Duration age, Duration host_timeout) {
  constexpr int kTicksInTheAge = 20;
  constexpr int kTicksInATimeout = 100;
  return std::max(kTickEvery, std::min(age / kTicksInTheAge, host_timeout / kTicksInATimeout));
}

// A coordinator that is still there may see its workers stop before it hears why, and then calls an election too. A
// user's command must win against that one.
uint32_t epochs_used(const RecordGatherer& gatherer, const Coordinator::Beginning& beginning) {
  uint32_t used = gatherer.last_epoch();
  for (const Contact& contact : beginning.contacts) {
    if (contact.facts.is_at_work && !beginning.is_by_deputy) {
      used = std::max(used, contact.facts.vote.promised.number + 1);
    }
  }
  return used;
}

// Those whose data folders are copies of another's. Hosts are known by their disks' ids, so only one may keep that.
Hosts find_copied_disks(const Coordinator::Beginning& beginning) {
  std::map<uint64_t, HostId> originals;
  Hosts copies;
  for (HostId host = 0; host < beginning.contacts.size(); ++host) {
    if (const Contact& contact = beginning.contacts[host]; contact.channel) {
      const uint64_t disk = contact.facts.vote.disk;
      if (HostId& original = originals.try_emplace(disk, host).first->second; original != host) {
        copies.insert(beginning.hosts.hosts[original].disk == disk ? host : std::exchange(original, host));
      }
    }
  }
  // A command that finds no majority must change nothing.
  const std::map<HostId, Vote> votes = votes_of(beginning.contacts);
  const std::optional<History> newest = newest_history(votes);
  return newest && lacking_quorum(newest->ledger, votes) ? Hosts{} : copies;
}

Policy policy_for(const Setup& setup, const RecordGatherer& gatherer, const Coordinator::Beginning& beginning) {
  return {.coordinator = static_cast<uint32_t>(random_id()),
          .repeatable = is_repeatable(setup.scenario),
          .epochs_used = epochs_used(gatherer, beginning),
          .checkpoint_every = setup.settings.checkpoint_every,
          .host_timeout = setup.settings.host_timeout,
          .copies = setup.settings.copies,
          .limits = setup.settings.limits,
          .is_deputy = beginning.is_by_deputy,
          .surveyed = beginning.surveyed,
          .passed_over = beginning.passed_over};
}

}  // namespace

Coordinator::Coordinator(const AddressBook& address_book, const SetupFile& setup, PlanSource& plan_source,
                         RecordGatherer& gatherer, Reporter& reporter, const Beginning& beginning)
    : address_book_(address_book),
      setup_(setup),
      plan_source_(plan_source),
      gatherer_(gatherer),
      reporter_(reporter),
      leader_(policy_for(setup.setup, gatherer, beginning), *this, WallClock::now()),
      balancer_(Balancer::groups_of(setup.setup.scenario, address_book.is_local)) {}

template <class Work>
auto Coordinator::while_reporting(Work work, Permits permits) {
  auto result = std::async(std::launch::async, work);
  while (result.wait_for(permits == Permits::kGoOn ? 0s : kTickEvery) != std::future_status::ready) {
    if (permits == Permits::kGoOn) {
      mailbox_.run_next_urgent(1ms);
    }
    reporter_.tick(leader_);
  }
  return result.get();
}

Summary Coordinator::run(Beginning beginning, const std::function<int()>& interrupts) {
  adopts_ = !beginning.adopts.empty();
  if (beginning.is_new_run) {
    std::ranges::for_each(find_weak_spots(beginning.hosts, setup_.setup.settings.copies),
                          [this](auto& line) { warn(line); });
  }
  if (!enlist_unless_interrupted(beginning, interrupts)) {
    remove_failed_try();
    return reporter_.conclude(leader_, {Verdict::Kind::kInterrupted, "interrupted"}, gatherer_.shown());
  }
  for (const std::optional<History>& history : {beginning.seed, beginning.recalled}) {
    gatherer_.logs().note_volumes(history.value_or(History{}).ledger);
  }
  connect(beginning);
  leader_.tick(WallClock::now());
  if (beginning.seed) {
    leader_.found(std::move(*beginning.seed));
  } else {
    leader_.resume(beginning.is_handed_over ? std::nullopt : std::optional(reporter_.board().high_water()),
                   std::move(beginning.recalled));
  }
  loop(interrupts);
  Verdict verdict = leader_.verdict().value_or(Verdict{});
  desk_.close();
  readers_.clear();
  remove_failed_try();
  if (verdict.kind == Verdict::Kind::kUnfit) {
    if (beginning.is_new_run) {
      abandon_run(address_book_, asked_to_join_);
    }
    throw InputError(verdict.reason);
  }
  if (verdict.kind == Verdict::Kind::kOutdated) {
    throw OutdatedSurvey(verdict.reason);
  }
  // Each step is taken even if one before it, or the progress file, has met a full disk.
  const auto attempt = [&](const auto& step) {
    try {
      step();
    } catch (const std::runtime_error& error) {
      verdict = verdict.kind == Verdict::Kind::kFailed ? verdict : failure_by(error);
    }
  };
  attempt([this] { while_reporting([this] { publisher_.reset(); }); });
  if (committed_ && caught_up_) {
    attempt([this] {
      reporter_.on_shown(*committed_, while_reporting([this] { return gatherer_.publish(*committed_); }));
    });
  }
  attempt([this] { while_reporting([this] { gatherer_.close(); }); });
  if (stuck_guest_) {
    attempt([this, guest = *stuck_guest_] { gatherer_.add_unsaved_calls(guest, last_calls_[guest]); });
  }
  return reporter_.conclude(leader_, verdict, gatherer_.shown());
}

// Once a ledger of a new run has been proposed, another coordinator may have gone on from it.
void Coordinator::remove_failed_try() {
  if (adopts_ && !caught_up_ &&
      (has_proposed_ || !while_reporting([this] { return abandon_run(address_book_, asked_to_join_); }))) {
    reporter_.warn(describe_left_try(address_book_.run));
  }
}

Join Coordinator::join_of(HostId host, const Beginning& beginning) const {
  return {.host = host,
          .addresses = address_book_.addresses,
          .host_timeout = address_book_.host_timeout,
          .adopts = beginning.adopts,
          .disputed_steps = beginning.disputed_steps,
          .is_by_deputy = beginning.is_by_deputy};
}

// Large files or a slow disk can take minutes. A first interrupt leaves the hosts time to store the setup, which
// `resume` needs.
bool Coordinator::enlist_unless_interrupted(Beginning& beginning, const std::function<int()>& interrupts) {
  std::stop_source stopping;
  auto enlisting = std::async(std::launch::async, [&] { enlist_all(beginning, stopping.get_token()); });
  for (WallTime calm_at = WallClock::now(); enlisting.wait_for(kTickEvery) != std::future_status::ready;) {
    const int asked = interrupts();
    calm_at = asked == 0 ? WallClock::now() : calm_at;
    if (asked > 1 || WallClock::now() > calm_at + kPatienceAfterInterrupt) {
      stopping.request_stop();
    }
  }
  enlisting.get();
  return !stopping.stop_requested();
}

// A host whose disk stands still is given up after a timeout, if the run can go on with those that have joined.
void Coordinator::enlist_all(Beginning& beginning, const std::stop_token& stop) {
  std::vector<Contact>& contacts = beginning.contacts;
  for (HostId host = 0; host < contacts.size(); ++host) {
    if (contacts[host].channel) {
      asked_to_join_.insert(host);
    }
  }
  const Hosts copies = find_copied_disks(beginning);
  std::mutex mutex;
  Election joined(Candidate::kNewcomer);
  const auto gives_up = [&](Duration stall) {
    const std::scoped_lock lock(mutex);
    const std::optional<History> history = newest_history(joined.votes(), beginning.seed);
    return stall > address_book_.host_timeout && history && !history->ledger.electorates.empty() &&
           !joined.obstacle(*history, [](const StoredFile&) { return false; });
  };
  in_parallel(contacts.size(), contacts.size(), [&](size_t host, size_t) {
    Contact& contact = contacts[host];
    Join join = join_of(host, beginning);
    join.founds = beginning.is_new_run;
    join.founds_in = beginning.is_new_run ? beginning.hosts.hosts[host].named_rack : "";
    join.renames_disk = copies.contains(host);
    join.loan = beginning.loans.contains(host) ? beginning.loans.at(host) : Loan{};
    enlist(contact, join, setup_, gives_up, stop);
    if (const std::scoped_lock lock(mutex); contact.channel) {
      joined.on_promised(host, {contact.joined.vote, contact.facts.inventory});
    }
  });
}

void Coordinator::connect(Beginning& beginning) {
  std::vector<Contact>& contacts = beginning.contacts;
  // The hosts have passed their checks, so one that fails now is left out, as it would be later.
  if (beginning.is_new_run &&
      std::ranges::none_of(contacts, [](const Contact& each) { return each.channel != nullptr; })) {
    throw HostsRefused(address_book_, contacts);
  }
  leader_.tick(WallClock::now());
  for (HostId host = 0; host < contacts.size(); ++host) {
    if (!contacts[host].channel) {
      // One that has left is not awaited.
      on_rejected(host, beginning.hosts.hosts[host].may_return() ? "" : contacts[host].problem);
    }
  }
  desk_.open(beginning.hosts, beginning.named_racks, join_of(0, beginning), std::move(contacts));
}

void Coordinator::loop(const std::function<int()>& interrupts) {
  int interrupts_seen = 0;
  WallTime ticked_at;
  const WallTime began = WallClock::now();
  const Duration tick_every = std::clamp<Duration>(kRestPerHostInATick * setup_.setup.hosts, kTickEvery,
                                                   longest_sleep(kForever, address_book_.host_timeout));
  while (!leader_.verdict()) {
    try {
      mailbox_.run_next(
          std::min(longest_sleep(WallClock::now() - began, address_book_.host_timeout), reporter_.time_to_next_line()));
      if (const WallTime now = WallClock::now(); now >= ticked_at + tick_every) {
        // A host whose messages wait in the mailbox is not silent.
        const auto silent = leader_.longest_silent();
        while (silent && silent->second > address_book_.host_timeout / 2 && !leader_.verdict() &&
               WallClock::now() < now + address_book_.host_timeout && mailbox_.run_next(0s)) {
          reporter_.tick(leader_);
        }
        desk_.tick();
        leader_.tick(ticked_at = WallClock::now());
        watch_guests();
        stop_if_there();
        watch_balance(now);
        watch_disks(now);
        for (const int asked = interrupts(); interrupts_seen < asked; ++interrupts_seen) {
          interrupt();
        }
      }
      reporter_.tick(leader_);
    } catch (const std::exception& error) {
      leader_.end(failure_by(error));
    }
  }
}

void Coordinator::interrupt() {
  // Starting many guests can take long, and a checkpoint would keep nothing of it that time 0 does not.
  if (reporter_.board().high_water() < kStart + records::kInterval) {
    leader_.end({Verdict::Kind::kInterrupted, "interrupted"});
  }
  leader_.interrupt();
}

// A checkpoint that is already under way may be of an earlier instant.
void Coordinator::stop_if_there() {
  const EpochDriver* driver = leader_.driver();
  const Instant clock = reporter_.board().clock().value_or(kStart);
  if (clock < kNever && clock >= setup_.setup.settings.stop_at && driver != nullptr && driver->can_checkpoint() &&
      !driver->checkpointing()) {
    leader_.stop_at_checkpoint();
  }
}

void Coordinator::watch_guests() {
  const auto stuck = leader_.driver() != nullptr ? reporter_.board().stuck_guest() : std::nullopt;
  if (!stuck || stuck->lasting <= setup_.setup.settings.stuck_timeout) {
    return;
  }
  stuck_guest_ = stuck->guest;
  const std::string lasting = scenario::format_duration(stuck->lasting);
  const std::string deed = stuck->creeps ? fmt::format("has spun for {} while its clock only crept", lasting)
                                         : fmt::format("computed for {} without its clock moving", lasting);
  const scenario::Guest& guest = setup_.setup.scenario.guests.at(stuck->guest);
  const char* advice =
      stuck->lacks_mappings
          ? "; its scattered memory makes it slow, which a higher vm.max_map_count on the host would end"
      : guest.kind == scenario::GuestKind::kVm ? "; if it waits in a loop or uses much memory, give it `cpu: modelled`"
                                               : "; if it waits in a loop, give it a `stop` time or `cpu: modelled`";
  leader_.end({Verdict::Kind::kFailed, fmt::format("guest {} on {} {}. If it is just slow, raise --stuck-timeout{}",
                                                   guest.name, host_name(stuck->host), deed, advice)});
}

void Coordinator::watch_balance(WallTime now) {
  const EpochDriver* driver = leader_.driver();
  if (driver == nullptr || now < next_review_) {
    return;
  }
  speed_trials_.tend(balancer_.speeds(), driver->team().members, now);
  const auto sketch = [&](const Measurements& measured) {
    return while_reporting(
        [&] {
          return plan_source_.sketch_move(situation(driver->team().members, driver->proposal().manifest), measured,
                                          driver->plan());
        },
        Permits::kGoOn);
  };
  const Duration left = setup_.setup.scenario.duration - (reporter_.board().clock().value_or(kStart) - kStart);
  if (auto measured = balancer_.review(now, sketch, left)) {
    reporter_.on_move(measured->back_to.empty() ? "promises to be faster" : "was faster before the last move");
    plan_source_.note_measurements(std::move(*measured));
    leader_.replan();
  }
  // With hundreds of hosts to choose among, a sketch takes seconds.
  next_review_ = now + kRestPerReview * (WallClock::now() - now);
}

// Guests move by a checkpoint, so waiting until none fits would cost all that the run does meanwhile.
// Large guests' checkpoints are minutes apart, and sizes may be told late, so it also looks between them.
void Coordinator::watch_disks(WallTime now) {
  using enum RoomWatch::Checkpoint;
  const EpochDriver* driver = leader_.driver();
  if (!leader_.can_move() || driver->lacked_room()) {
    return;
  }
  const CheckpointManifest& latest = driver->proposal().manifest;
  const bool is_own = latest.id.epoch == driver->team().epoch;
  const bool has_run_on = reporter_.board().clock().value_or(kStart) > latest.id.at;
  const bool is_new =
      is_own && !driver->is_committing_checkpoint() && std::exchange(disks_seen_at_, latest.id) != latest.id;
  // A checkpoint that is under way takes room that belongs to nothing yet.
  if (!is_new && (now < next_look_at_disks_ || driver->checkpointing() || !(is_own || has_run_on))) {
    return;
  }
  const PlanSource::Situation present = situation(driver->team().members, latest);
  const RoomWatch::Checkpoint checkpoint = is_new ? kNew : has_run_on ? kOld : kPresent;
  const auto lack =
      while_reporting([&] { return room_watch_.look(present, driver->plan(), checkpoint, now); }, Permits::kGoOn);
  if (lack && leader_.move_if([&](const engine::Plan& next) {
        return room_watch_.relieves(*lack, present, driver->plan(), next);
      })) {
    reporter_.on_move(lack == RoomWatch::Lack::kForCheckpoints ? "leaves the fullest disk more room"
                                                               : "leaves the fullest host more room");
  }
  next_look_at_disks_ = now + std::max<Duration>(kLookAtDisksEvery, kRestPerReview * (WallClock::now() - now));
}

void Coordinator::fail_later(const std::exception& error) {
  mailbox_.post([this, verdict = failure_by(error)] { leader_.end(verdict); });
}

void Coordinator::send_to_all(const Hosts& hosts, const Order& order) {
  // It may have to wait for another run of a study.
  if (const auto* commit = std::get_if<Commit>(&order.body);
      commit != nullptr && gatherer_.has_host_files_to_settle(commit->ledger)) {
    while_reporting([&] { gatherer_.settle_host_files(commit->ledger); });
  }
  if (const auto* commit = std::get_if<Commit>(&order.body);
      commit != nullptr && commit->ledger.seal != 0 && hosts.size() >= Policy{}.clerks) {
    gatherer_.logs().note_proposal(commit->ledger);
  }
  if (const auto* commit = std::get_if<Commit>(&order.body)) {
    has_proposed_ = true;
    gatherer_.logs().note_volumes(commit->ledger);
  }
  const std::string message = to_wire(order);
  for (const HostId host : hosts) {
    desk_.send(host, as_view(message));
  }
}

void Coordinator::drop(HostId host, const std::string& cause, Duration rest) {
  desk_.drop(host, rest);
  reporter_.on_lost(host, cause);
}

double Coordinator::least_fill(const Hosts& members, const CheckpointManifest& from) {
  return while_reporting([&] { return plan_source_.sketch(situation(members, from)).fill; });
}

size_t Coordinator::hosts_worth_using(const Hosts& members, const CheckpointManifest& from) {
  const engine::Plan plan = while_reporting([&] { return plan_source_.sketch(situation(members, from)); });
  Hosts used;
  std::ranges::transform(plan.workers, std::inserter(used, used.end()), &engine::WorkerSummary::host);
  return used.size();
}

bool Coordinator::can_make_room_for_checkpoints(const Hosts& members, const CheckpointManifest& from,
                                                const engine::Plan& present) {
  return while_reporting([&] {
    const PlanSource::Situation now = situation(members, from);
    return plan_source_.makes_room_for_checkpoints(now, present, plan_source_.sketch(now));
  });
}

engine::Plan Coordinator::plan(const Hosts& members, const CheckpointManifest& from) {
  return make_plan(members, from, Permits::kWait);
}

engine::Plan Coordinator::plan_ahead(const Hosts& members, const CheckpointManifest& from) {
  return make_plan(members, from, Permits::kGoOn);
}

engine::Plan Coordinator::make_plan(const Hosts& members, const CheckpointManifest& from, Permits permits) {
  engine::Plan plan = while_reporting([&] { return plan_source_.plan(situation(members, from)); }, permits);
  plan.shares_memory = address_book_.is_local && plan.neighbours.size() <= engine::cost::kMostHostsToShareMemory;
  return plan;
}

void Coordinator::take_back_plan() {
  while_reporting([&] { plan_source_.take_back_plan(); });
}

void Coordinator::adopt(const Hosts& members, const engine::Plan& plan) {
  readers_.clear();
  malloc_trim(0);  // Each epoch's threads leave free memory in heaps of their own.
  desk_.inform_hosts();
  reporter_.on_plan(members, plan);
  plan_source_.note_present(plan);
  balancer_.begin_epoch(plan);
}

Coordinator::Reader& Coordinator::reader_of(HostId host) {
  return readers_.try_emplace(host % kReaders, address_book_).first->second;
}

void Coordinator::pass_on_part(HostId host, const PartWanted& wanted) {
  Reader& reader = reader_of(wanted.source);
  reader.lane.post([this, &reader, host, wanted, epoch = leader_.epoch()](const std::stop_token& stop) {
    FilePart part{wanted.id};
    const auto on_chunk = [&](ByteView chunk) { part.bytes += as_text(chunk); };
    try {
      wanted.source == kResultsFolder
          ? gatherer_.logs().read(wanted.name, wanted.offset, wanted.length, on_chunk)
          : reader.remote.read(wanted.source, {wanted.name, wanted.offset, wanted.length}, on_chunk, stop);
    } catch (const std::exception& error) {
      // A folder that cannot be read is like a damaged copy, and not like a host that may come back.
      part.failure = wanted.source == kResultsFolder ? std::nullopt : std::optional<std::string>(error.what());
    }
    mailbox_.post([this, host, order = Order{epoch, std::move(part)}] { send(host, order); });
  });
}

void Coordinator::gather(const Gather& request) {
  Reader& reader = reader_of(request.owner);
  reader.lane.post([this, &reader, request](const std::stop_token& stop) {
    try {
      mailbox_.post(
          [this, gathered = gatherer_.gather(request, reader.remote, stop)] { leader_.on_gathered(gathered); });
    } catch (const LogUnavailable& error) {
      const bool is_spoilt = dynamic_cast<const OutOfReach*>(&error) == nullptr;
      mailbox_.post([this, request, is_spoilt, cause = std::string(error.what())] {
        if (request.epoch == leader_.epoch()) {
          leader_.lose(request.owner, cause, is_spoilt);
        }
      });
    } catch (const std::exception& error) {
      fail_later(error);
    }
  });
}

bool Coordinator::folder_holds(const StoredFile& log) {
  return while_reporting([&] { return gatherer_.logs().holds(log); });
}

void Coordinator::catch_up(const History& history) {
  Hosts sources = hosts_of(leader_.driver()->team().voters);
  sources.insert(kResultsFolder);
  log_sources_ = std::make_unique<LogSources>(sources, kTimeoutsToAwaitSilent * address_book_.host_timeout);
  for (const HostId host : sources) {
    if (const Stock* stock = leader_.stocks().of(host)) {
      log_sources_->note_files(host, stock->inventory);
    }
  }
  publisher_->post([this, history](const std::stop_token& stop) {
    try {
      gatherer_.pass_over_what_precedes(history);
      gatherer_.catch_up(history.ledger, address_book_, *log_sources_, stop);
      mailbox_.post([this] {
        if (adopts_) {
          reporter_.on_new_id(address_book_.run);
          send_to_all(leader_.roster().connected(), {leader_.epoch(), Release{.is_from_adopted_run = true}});
        }
        caught_up_ = true;
        publish(Ledger(*committed_));
        leader_.on_caught_up();
      });
    } catch (const std::exception& error) {
      fail_later(error);
    }
  });
}

void Coordinator::publish(const Ledger& ledger) {
  // A slow disk under the results must not fall ever further behind.
  *is_outdated_ = committed_ && committed_->version.epoch == ledger.version.epoch;
  is_outdated_ = std::make_shared<std::atomic<bool>>();
  committed_ = ledger;
  desk_.on_committed(ledger);
  gatherer_.logs().forget_volumes_but(ledger);
  if (!caught_up_) {
    return;
  }
  publisher_->post([this, ledger, is_outdated = is_outdated_](const std::stop_token&) {
    try {
      if (!*is_outdated) {
        mailbox_.post([this, ledger, shown = gatherer_.publish(ledger)] { reporter_.on_shown(ledger, shown); });
      }
    } catch (const std::exception& error) {
      fail_later(error);
    }
  });
}

void Coordinator::on_joined(HostId host, const Contact& contact) {
  asked_to_join_.insert(host);
  desk_.on_joined(host, contact);
  if (adopts_ && caught_up_) {
    send(host, {leader_.epoch(), Release{.is_from_adopted_run = true}});
  }
  plan_source_.note_host(host, contact.facts);
  if (desk_.charter().hosts[host].is_spare) {
    plan_source_.note_spare(host);
  }
  reporter_.on_joined(host, desk_.charter().hosts[host], contact.facts);
  const auto difference = compare_traits(contact.facts.traits, setup_.setup.traits);
  if (difference) {
    warn(describe_unlike(host, *difference));
  }
  leader_.describe(host, desk_.rack_of(host), difference.has_value());
  leader_.on_connected(host, plan_source_.machine_of(host), contact.joined.vote);
}

void Coordinator::on_rejected(HostId host, const std::string& problem) {
  reporter_.on_rejected(host, problem);
  leader_.on_refused(host, desk_.has_released(host) ? "" : problem);
}

void Coordinator::on_broken(HostId host, const std::string& cause) {
  desk_.on_broken(host);
  leader_.lose(host, cause);
}

void Coordinator::on_notice(HostId host, const Notice& notice) {
  const auto* heartbeat = std::get_if<Heartbeat>(&notice.body);
  if (heartbeat != nullptr && notice.epoch == leader_.epoch() && leader_.driver() != nullptr) {
    reporter_.on_heartbeat(host, *heartbeat, leader_.stall_of(host) != nullptr);
    balancer_.update(host, *heartbeat, WallClock::now());
    if (const auto clock = reporter_.board().clock()) {
      leader_.on_progress(*clock);
    }
  }
  if (const auto* wanted = std::get_if<PartWanted>(&notice.body);
      wanted != nullptr && notice.epoch == leader_.epoch()) {
    pass_on_part(host, *wanted);
  }
  if (const auto* last = std::get_if<LastCalls>(&notice.body)) {
    last_calls_[last->guest] = last->calls;
  }
  if (const auto* promise = std::get_if<Promised>(&notice.body)) {
    gatherer_.logs().note_volumes(promise->vote.ledger());
  }
  leader_.on_notice(host, notice);
  if (const auto* request = std::get_if<HostRequest>(&notice.body)) {
    desk_.on_request(host, *request);
  }
}

}  // namespace simclock::cluster
