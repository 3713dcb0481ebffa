#include "guest/kernel/services.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "guest/caught_signals.h"
#include "guest/kernel/expectations.h"
#include "guest/kernel/signals/signals.h"
#include "guest/world.h"
#include "scenario/guest_paths.h"
#include "scenario/program_places.h"

namespace simclock::kernel {
namespace {

using EventKind = scenario::GuestEvent::Kind;
using events::Outcome;
using Role = scenario::Process::Role;
using Sign = scenario::Sign::Kind;
using Stage = events::StageNote::Stage;

// Guests that start together must not read the same clock: Raft members seed their timers from it.
constexpr Duration kStartJitter = 100us;
// No run waits for a server, so one may end while that is still obeying its `stop`. This is Docker's grace.
constexpr Duration kTimeToLeave = 10s;
// A process whose disk holds it outlasts SIGKILL, and keeps the ports that the next one needs.
constexpr Duration kBetweenLooksAtTheDying = 10ms;
// A program brings these on itself, so a death by one needs no event to explain it.
constexpr std::array kOwnSignals{SIGABRT, SIGSEGV, SIGBUS,  SIGFPE,    SIGILL,  SIGTRAP, SIGSYS,
                                 SIGPIPE, SIGALRM, SIGPROF, SIGVTALRM, SIGXCPU, SIGXFSZ, SIGIO};

// It is less than a VM tells of one write, so no line is made of two writes with a gap between them.
constexpr size_t kMostPartingBytes = 2048;

// A terminal sends these too, which only the family itself can have made.
constexpr std::array kSignalsOfScripts{SIGHUP, SIGINT, SIGTERM};

const scenario::GuestEvent* release_of(const scenario::Guest& spec) {
  const auto release = std::ranges::find(spec.events, EventKind::kRelease, &scenario::GuestEvent::kind);
  return release == spec.events.end() ? nullptr : &*release;
}

// An empty optional that is copied into the arena takes along what the stack had, which may be another guest's address.
void find_process_with(Role role, const scenario::Guest& spec, std::optional<size_t>& process) {
  if (const auto found = std::ranges::find(spec.processes, role, &scenario::Process::role);
      found != spec.processes.end()) {
    process = found - spec.processes.begin();
  }
}

size_t count_listed_starts(const scenario::Guest& spec) {
  return std::ranges::count_if(spec.events, events::starts_programs);
}

bool must_leave_at_its_stop(const scenario::Process& spec) {
  return spec.expect.kind == scenario::Expectation::Kind::kRunning && spec.expect.excused_by_stop;
}

// A run that goes on from this one's state may add checks.
bool may_be_checked() {
  const scenario::Scenario& scenario = guest::world().scenario();
  return !scenario.checks.empty() || scenario.may_branch;
}

// Cues may fall in any order, and a clock never goes back.
bool is_clock_ahead_of(const scenario::GuestEvent& set, const events::Timeline& timeline, GuestId guest) {
  const scenario::Scenario& scenario = guest::world().scenario();
  const scenario::SettingsChange& change = scenario.changes[set.value];
  return change.sets("clock.offset") && timeline.settings(scenario, guest).clock.offset > change.values.clock.offset;
}

}  // namespace

Services::Services(Init& init, const scenario::Guest& spec)
    : init_(init),
      services_(spec.processes.size()),
      listed_starts_(count_listed_starts(spec)),
      is_listed_at_first_(events::Presence::is_listed_at_first(spec)),
      is_held_(release_of(spec) != nullptr) {
  find_process_with(Role::kCheck, spec, check_);
  find_process_with(Role::kTake, spec, taker_);
  find_process_with(Role::kGive, spec, giver_);
}

void Services::power_on() {
  is_powered_ = true;
  if (!is_held_) {
    launch(init_.now());
  }
}

void Services::launch(Instant earliest) {
  if (taker_) {
    return schedule(*taker_, earliest);
  }
  for (size_t process = 0; process < services_.size(); ++process) {
    if (is_run(process) && init_.timeline().is_kept_down()) {
      services_[process].is_crashed = services_[process].is_kept_down = true;
    } else if (is_run(process)) {
      schedule(process, earliest);
    }
  }
}

void Services::schedule(size_t process, Instant earliest) {
  const scenario::Process& spec = spec_of(process);
  if (!spec.stop || *spec.stop > earliest) {
    Service& service = services_[process];
    service.start = std::max(spec.start, earliest) + Duration{init_.random().below(kStartJitter.count())};
    service.stop = std::max(spec.stop.value_or(kNever), service.start);
  }
}

void Services::power_off() {
  note_who_defies_stop();
  set_paused(false);
  on_changes_lost(std::exchange(authors_in_memory_, {}));
  for (size_t process = 0; process < services_.size(); ++process) {
    Service& service = services_[process];
    if (const auto objection = service.is_dying() ? objection_to_death(process) : std::nullopt) {
      init_.fail(describe_unmet(spec_of(process), *objection));
    }
    if (service.runs || service.is_detached || service.start != kNever) {
      note_stage(process, Stage::kCut);
    }
    const Restarts before = service.restarts;
    service = {.has_defied_stop = service.has_defied_stop,
               .failure_to_tell = service.failure_to_tell,
               .failure_to_mend = service.failure_to_mend};
    service.restarts.own_failures = before.own_failures;
    service.restarts.last_own_failure = before.last_own_failure;
  }
  for (const auto& [process, place] : std::exchange(open_execs_, {})) {
    note_outcome(place, Outcome::kWasOff);
  }
  is_powered_ = false;
  has_one_died_ = false;
  checking_since_ = kNever;
  failed_checks_ = 0;
}

void Services::set_paused(bool paused) {
  if (paused_at_ != kNever) {
    paused_for_ += init_.now() - paused_at_;
    resumed_at_ = init_.now();
  }
  paused_at_ = paused ? init_.now() : kNever;
}

std::optional<scenario::GuestEvent> Services::take_event(events::Timeline& timeline, GuestId guest) {
  const std::optional<events::Timeline::Turn> turn = timeline.take_turn(init_.spec());
  if (!turn) {
    return std::nullopt;
  }
  const scenario::GuestEvent& event = turn->event;
  if (!turn->place) {
    init_.note(events::kStillPausedNote);
    return event;
  }
  const events::EventPlace place = *turn->place;
  if (turn->outcome != Outcome::kApplied) {
    note_outcome(place, turn->outcome);
    if (event.kind == EventKind::kExec) {
      note_stage(event.value, Stage::kCut);
    }
    return std::nullopt;
  }
  const auto end_with = [&](bool has_hit) {
    note_outcome(place, has_hit ? Outcome::kApplied : Outcome::kNoProcess);
    return std::nullopt;
  };
  switch (event.kind) {
    case EventKind::kSignal:
      return end_with(signal_all(static_cast<int>(event.value)));
    case EventKind::kCrash:
      return end_with(crash(event.value != 0));
    case EventKind::kRecover:
      return end_with(recover());
    case EventKind::kRelease:
      release(init_.now());
      return end_with(true);
    case EventKind::kExec:
      open_execs_.emplace(event.value, place);
      schedule(event.value, init_.now());
      return std::nullopt;
    case EventKind::kCorrupt:
      note_outcome(place, Outcome::kBegun);
      return event;
    default:
      const bool is_late = event.kind == EventKind::kSet && is_clock_ahead_of(event, timeline, guest);
      note_outcome(place, is_late ? Outcome::kClockWasAhead : Outcome::kApplied);
      return event;
  }
}

void Services::note_outcome(events::EventPlace place, Outcome outcome) {
  init_.note(events::OutcomeNote{place, outcome}.text());
}

void Services::release(Instant earliest) {
  is_held_ = false;
  if (!is_powered_) {
    return;
  }
  launch(earliest);
  for (size_t process = 0; process < services_.size(); ++process) {
    if (is_run(process) && spec_of(process).stop.value_or(kNever) <= earliest && spec_of(process).expect.awaited()) {
      init_.fail(describe_unmet(spec_of(process), "was still waiting for its `after` at its `stop`"));
    }
  }
}

void Services::note_who_defies_stop() {
  for (size_t process = 0; process < services_.size(); ++process) {
    Service& service = services_[process];
    service.has_defied_stop |=
        service.lives() && service.told_to_stop && service.leave == kNever && must_leave_at_its_stop(spec_of(process));
  }
}

bool Services::signal_all(int signal) {
  note_who_defies_stop();
  bool has_hit = false;
  for (size_t process = 0; process < services_.size(); ++process) {
    if (services_[process].lives() && is_run(process)) {
      services_[process].signals_sent[signal] = kNever;
      if (signal != SIGSTOP) {
        services_[process].signals_felt.insert(signal);
      }
      has_hit |= !services_[process].is_crashed;
      init_.signal(process, signal);
    }
  }
  return has_hit;
}

void Services::on_signal_caught(size_t process, int signal) {
  const auto sent = services_[process].signals_sent.find(signal);
  if (sent != services_[process].signals_sent.end() && std::ranges::count(kRequestsToLeave, signal) == 0) {
    sent->second = time_awake() + guest::kTimeToDieOfASignal;
  }
}

void Services::on_signal_survived(size_t process, int signal) {
  std::erase_if(services_[process].signals_sent,
                [&](const auto& sent) { return sent.first == signal && sent.second != kNever; });
}

void Services::on_signal_ignored(size_t process, int signal) {
  services_[process].signals_sent.erase(signal);
  services_[process].signals_felt.extract(signal);
}

void Services::on_signal_spent(size_t process, int signal) {
  if (std::ranges::count(kOwnSignals, signal) > 0) {
    on_signal_survived(process, signal);
  }
}

void Services::on_signal_from_another(size_t process, int signal) {
  services_[process].signals_from_others.set(signal);
}

void Services::follow_programs(size_t process, auto change) {
  Service& service = services_[process];
  if (spec_of(process).expect.kind != scenario::Expectation::Kind::kRunning || !is_program(process) ||
      !service.lives() || service.told_to_stop || service.is_family_killed) {
    return;
  }
  ServersPrograms& programs = programs_[process];
  const bool was_one_down = programs.is_one_down();
  change(programs);
  if (programs.is_one_down() != was_one_down) {
    service.has_listened = false;
    note_stage(process, was_one_down ? Stage::kProgramsBack : Stage::kProgramFailed);
  }
}

void Services::on_command(size_t process, uint32_t command) {
  follow_programs(process, [&](ServersPrograms& programs) { programs.on_command(command); });
}

void Services::on_parting_words(size_t process, int pid, std::string_view bytes) {
  std::string& words = services_[process].parting_words[pid];
  if (words.append(bytes).size() > kMostPartingBytes) {
    const size_t cut = words.find('\n', words.size() - kMostPartingBytes);
    words.erase(0, cut == std::string::npos ? cut : cut + 1);
  }
}

bool Services::has_crashed(size_t process, const ChildDeath& child) const {
  const int signal = fatal_signal(child.status);
  const bool is_scripted = signal == SIGPIPE || (std::ranges::count(kSignalsOfScripts, signal) > 0 &&
                                                 !services_[process].signals_from_others[signal]);
  return child.is_killed() && (child.is_by_own_signal() || !is_scripted);
}

void Services::on_child_death(size_t process, const ChildDeath& child) {
  Service& service = services_[process];
  const auto words = service.parting_words.extract(child.pid);
  if (service.is_family_killed || !is_program(process)) {
    return;
  }
  const bool is_crash = has_crashed(process, child);
  // Events may kill a server freely.
  follow_programs(process, [&](ServersPrograms& programs) {
    programs.on_death(child, is_crash && !service.signals_from_others[fatal_signal(child.status)]);
  });
  // A program may leave by raising the same signal again.
  if (words && may_be_checked() && (!is_crash || fatal_signal(child.status) == child.sent_away_by)) {
    init_.note(events::PartingNote{static_cast<uint32_t>(process), words.mapped()}.text());
  } else if ((child.sent_away_by != 0 || is_crash) && !std::exchange(service.has_lost_a_child, true)) {
    note_stage(process, Stage::kChildKilled);
  }
}

void Services::on_changes_lost(const guest::Authors& authors) {
  for (const auto& [process, made_at] : authors) {
    if (may_report(process)) {
      init_.note(events::UndoneNote{process, made_at}.text());
    }
  }
}

bool Services::may_report(size_t process) const {
  const scenario::Process& spec = spec_of(process);
  const bool is_chore = spec.role == Role::kExec && spec.expect.kind == scenario::Expectation::Kind::kAny;
  const bool is_server = spec.expect.kind == scenario::Expectation::Kind::kRunning;
  // A run that goes on from this one's state may add a `done`.
  const bool may_have_done = !spec.done.empty() || guest::world().scenario().may_branch;
  return is_program(process) && (!(is_chore || is_server) || may_have_done);
}

void Services::on_change_in_memory(size_t process) {
  if (guest::may_files_be_checked() && scenario::has_results_in_memory(init_.spec())) {
    authors_in_memory_.add(process, init_.now());
  }
}

bool Services::crash(bool keeps_down) {
  note_who_defies_stop();
  bool has_hit = false;
  for (size_t process = 0; process < services_.size(); ++process) {
    Service& service = services_[process];
    const bool is_due = service.start != kNever && is_run(process);
    const bool has_left_a_daemon = !service.runs && init_.has_family(process);
    // What an earlier crash has killed may not have gone yet, as in a pause.
    has_hit |= has_left_a_daemon || (service.lives() && !service.is_crashed);
    // One that has died already is as it would be if it had gone.
    const bool would_run = service.runs && (service.lives() || service.is_crashed || service.death.restarts());
    if (would_run || is_due || (has_left_a_daemon && is_run(process) && !init_.spec().container)) {
      service.is_crashed = true;
      service.is_kept_down |= keeps_down;
      service.is_recalled = false;
    }
    cut_off_family(process);
    service.is_family_killed = true;
    if (is_due && keeps_down) {
      service.start = kNever;
      service.restarts.pending.reset();
    }
  }
  init_.kill_all();
  const bool ends_an_exec = !open_execs_.empty();
  for (const auto& [process, place] : std::exchange(open_execs_, {})) {
    services_[process].start = services_[process].stop = kNever;
    note_stage(process, Stage::kCut);
    note_outcome(place, Outcome::kNoProcess);
  }
  return has_hit || ends_an_exec;
}

bool Services::recover() {
  bool has_hit = false;
  for (size_t process = 0; process < services_.size(); ++process) {
    Service& service = services_[process];
    if (service.is_crashed && is_run(process) && !service.told_to_stop) {
      service.is_kept_down = false;
      service.is_recalled = service.runs;
      if (!service.runs) {
        schedule(process, init_.now());
      }
      has_hit |= service.runs || service.start != kNever;
    }
  }
  return has_hit;
}

Instant Services::next_action() const {
  Instant next = kNever;
  if (paused_at_ == kNever) {
    for (const Service& service : services_) {
      next = std::min({next, service.start, service.stop, service.sweep, service.leave});
    }
  }
  return next;
}

void Services::act() {
  const Instant now = init_.now();
  for (size_t process = 0; process < services_.size() && paused_at_ == kNever; ++process) {
    Service& service = services_[process];
    if (service.leave <= now) {
      service.leave = kNever;
    }
    if (service.sweep <= now) {
      sweep(process);
    }
    if (service.start <= now && process == check_ && init_.timeline().is_kept_down()) {
      service.start = now + init_.spec().readiness.every;
    }
    if (service.start <= now) {
      const bool awaits_family = service.is_family_killed && init_.has_family(process);
      service.start = awaits_family ? now + kBetweenLooksAtTheDying : init_.turn_of(process);
      service.stop = std::max(service.stop, service.start);
    }
    if (service.start <= now) {
      start(process);
    }
    if (service.stop <= now) {
      stop(process);
    }
  }
  review();
}

void Services::start(size_t process) {
  Service& service = services_[process];
  service = {.stop = process == check_ ? init_.now() + init_.spec().readiness.timeout : service.stop,
             .started_at = init_.now(),
             .runs = true,
             .failure_to_tell = service.failure_to_tell,
             .restarts = service.restarts};
  if (const auto programs = programs_.find(process); programs != programs_.end()) {
    programs->second.on_start();
  }
  if (const auto exec = open_execs_.extract(process)) {
    note_outcome(exec.mapped(), Outcome::kApplied);
    if (init_.now() == resumed_at_) {
      init_.note(events::kPutOffNote);
    }
  }
  if (const auto status = std::exchange(service.restarts.pending, std::nullopt)) {
    init_.note(fmt::format("{}{} {}", events::kRestartNote, name_of(spec_of(process)), describe_exit(*status)));
  }
  if (is_run(process) && check_ && checking_since_ == kNever) {
    checking_since_ = init_.now();
    schedule_check();
  }
  if (all_that_run([](const Service& each) { return each.started_at != kNever; })) {
    give(Sign::kStarted);
  }
  if (is_program(process)) {
    note_stage(process, Stage::kBegun);
  }
  if (is_run(process) && init_.spec().readiness.port != 0) {
    note_unready();
  }
  if (scenario::starts_as_container(init_.spec(), process)) {
    on_changes_lost(std::exchange(authors_in_memory_, {}));
  }
  init_.start(process);
}

void Services::stop(size_t process) {
  Service& service = services_[process];
  service.stop = kNever;
  service.told_to_stop = true;
  if (service.runs && process == check_) {
    init_.kill_group(process);
  } else if (service.lives()) {
    service.leave = must_leave_at_its_stop(spec_of(process)) ? init_.now() + kTimeToLeave : kNever;
    init_.signal(process, spec_of(process).stop_signal);
  }
}

// A guest with one process is as a container, all of which ends with that process.
void Services::sweep(size_t process) {
  services_[process].sweep = kNever;
  if (std::ranges::count(init_.spec().processes, Role::kRun, &scenario::Process::role) > 1) {
    cut_off_family(process);
    services_[process].has_lost_a_child = true;  // What dies now is no news.
    return init_.kill_group(process);
  }
  for (size_t each = 0; each < services_.size(); ++each) {
    services_[each].is_swept |= services_[each].lives();
    cut_off_family(each);
    services_[each].is_family_killed = true;
  }
  init_.kill_all();
}

void Services::on_cannot_start(size_t process, int error) {
  if (process != check_) {
    const scenario::Process& spec = spec_of(process);
    const bool is_sought = !scenario::places_of_program(init_.spec(), spec).empty();
    init_.fail("cannot run " + (is_sought ? spec.arguments.front() : spec.program) + ": " + strerrordesc_np(error));
  }
}

// An event has killed it, or it has left in good order after a signal that asks for that.
bool Services::is_excused(const Service& service, int status) const {
  const auto was_sent = [&](int signal) {
    const auto sent = service.signals_sent.find(signal);
    return sent != service.signals_sent.end() && time_awake() <= sent->second;
  };
  return (service.is_crashed && fatal_signal(status) == SIGKILL) ||
         (status == 0 ? std::ranges::any_of(kRequestsToLeave, was_sent) : was_sent(fatal_signal(status)));
}

void Services::note_stage(size_t process, Stage stage) {
  if (may_be_checked()) {
    init_.note(events::StageNote{static_cast<uint32_t>(process), stage}.text());
  }
}

Stage Services::stage_at_exit(size_t process) const {
  const Service& service = services_[process];
  const scenario::Process& spec = spec_of(process);
  const int status = service.death.status;
  if (!service.death.is_own_doing) {
    return Stage::kCut;
  }
  const bool is_as_expected = spec.expect.awaited() ? meets_expectation(spec, status, false) : status == 0;
  if (service.death.was_told_to_stop) {
    return is_as_expected || status == 0 || fatal_signal(status) == spec.stop_signal ? Stage::kStopped : Stage::kFailed;
  }
  if (!is_as_expected) {
    return Stage::kFailed;
  }
  if (!service.signals_felt.empty()) {
    return Stage::kSignalled;
  }
  // A crash that came after its death may have killed what it had left running.
  if (service.is_family_killed) {
    return Stage::kDied;
  }
  return init_.has_family(process) ? Stage::kLingers : service.at_best();
}

void Services::cut_off_family(size_t process) {
  if (std::exchange(services_[process].is_detached, false)) {
    note_stage(process, Stage::kCut);
  }
}

void Services::on_death(size_t process, int status) {
  Service& service = services_[process];
  if (!service.lives() || !is_program(process)) {
    return;
  }
  const scenario::Process& spec = spec_of(process);
  const bool is_own_doing = !is_excused(service, status);
  service.has_died = true;
  service.death = {status, is_own_doing, service.told_to_stop};
  service.has_defied_stop &= !is_own_doing;
  has_one_died_ |= fatal_signal(status) != 0;
  if (!service.told_to_stop && (is_own_doing || !(service.is_kept_down || service.is_recalled))) {
    const auto wait = service.restarts.after_exit(spec.restart, status, init_.now() - service.started_at);
    service.death.restart_after = wait && init_.now() + *wait < spec.stop.value_or(kNever) ? *wait : kForever;
  }
  if (!is_own_doing) {
    return;
  }
  if (!service.death.restarts()) {
    if (spec.expect.kind == scenario::Expectation::Kind::kWarn && !has_succeeded(spec, status, service.told_to_stop)) {
      service.failure_to_tell = status;
    }
  } else if (status != 0) {
    service.failure_to_mend = status;
    ++service.restarts.own_failures;
    service.restarts.last_own_failure = status;
  }
  if (!service.told_to_stop) {
    // A signal such as one that reloads its settings does not explain a later failure.
    const auto has_come = [&](int signal) { return service.signals_from_others[signal]; };
    const bool is_struck =
        has_come(fatal_signal(status)) || has_come(SIGKILL) || std::ranges::any_of(kRequestsToLeave, has_come);
    note_stage(process, is_struck ? Stage::kStruck : Stage::kDied);
  }
}

std::optional<std::string> Services::objection_to_death(size_t process) const {
  const Service& service = services_[process];
  const Death& death = service.death;
  if (!death.is_own_doing || death.restarts() ||
      meets_expectation(spec_of(process), death.status, death.was_told_to_stop)) {
    return std::nullopt;
  }
  return service.is_swept && fatal_signal(death.status) == SIGKILL
             ? "was killed by the `restart` of its guest's process, or the end of its service"
             : describe_exit(death.status);
}

void Services::on_exit(size_t process, int status) {
  on_death(process, status);
  Service& service = services_[process];
  service.runs = false;
  service.stop = service.leave = kNever;
  if (process == check_) {
    on_check_end(status);
  } else if (spec_of(process).is_carrier()) {
    on_carrier_end(process, status);
  } else {
    on_program_exit(process);
  }
  review();
}

void Services::on_program_exit(size_t process) {
  Service& service = services_[process];
  const scenario::Process& spec = spec_of(process);
  const Stage stage = stage_at_exit(process);
  service.is_detached = stage == Stage::kLingers;
  note_stage(process, stage);
  if (const auto objection = objection_to_death(process)) {
    init_.fail(describe_unmet(spec, *objection));
  }
  if (service.is_recalled) {
    return schedule(process, init_.now() + kLeastReaction);
  }
  if (service.death.restarts() && !service.is_kept_down) {
    schedule(process, init_.now() + service.death.restart_after);
  }
  if (service.start != kNever) {
    service.sweep = init_.now() + kLeastReaction;
    service.restarts.pending = service.death.status;
    return;
  }
  service.has_succeeded = has_succeeded(spec, service.death.status, service.death.was_told_to_stop);
  service.has_ended = service.has_succeeded || !service.is_kept_down;
  if (is_run(process) && all_that_run([](const Service& each) { return each.has_ended; })) {
    on_last_exit(process);
  }
}

void Services::on_orphans_end() {
  for (size_t process = 0; process < services_.size(); ++process) {
    if (services_[process].is_detached && !init_.has_family(process)) {
      services_[process].is_detached = false;
      note_stage(process, services_[process].at_best());
    }
  }
}

void Services::on_last_exit(size_t process) {
  const scenario::Guest& guest = init_.spec();
  const bool is_complete = all_that_run([](const Service& each) { return each.has_succeeded; });
  if (is_complete) {
    give(Sign::kCompleted);
  }
  give(Sign::kEnded);
  give(Sign::kChecked);
  if (giver_ && (is_complete || guest.is_optional)) {
    schedule(*giver_, init_.now() + kLeastReaction);
  }
  if (!guest.container) {
    return;
  }
  const bool is_crashed = services_[process].is_crashed;
  services_[process].sweep = is_crashed ? kNever : init_.now() + kLeastReaction;
  // A container that has stopped cannot become healthy.
  if (check_ && !signs_given_[static_cast<size_t>(Sign::kReady)]) {
    checking_since_ = services_[*check_].start = kNever;
    if (guest.readiness.retries > 0 && guest.readiness.is_needed) {
      init_.fail(name_of(spec_of(process)) + " ended before it was ready");
    }
  }
}

void Services::on_carrier_end(size_t process, int status) {
  if (status == 0) {
    taker_.reset();
    release(init_.now() + kLeastReaction);
  } else if (services_[process].is_crashed || services_[process].is_swept) {
    schedule(process, init_.now() + kLeastReaction);
  } else {
    init_.fail(fmt::format("a folder could not be copied {} another guest: {} {}", process == giver_ ? "to" : "from",
                           name_of(spec_of(process)), describe_exit(status)));
  }
}

void Services::note_unready() {
  if (!signs_given_[static_cast<size_t>(Sign::kReady)] && !std::exchange(is_unready_, true)) {
    note_stage_of_each_run(Stage::kUnready);
  }
}

void Services::note_stage_of_each_run(Stage stage) {
  for (size_t process = 0; process < services_.size(); ++process) {
    if (is_run(process)) {
      note_stage(process, stage);
    }
  }
}

void Services::schedule_check() {
  const scenario::Readiness& readiness = init_.spec().readiness;
  if (!signs_given_[static_cast<size_t>(Sign::kReady)]) {
    const bool is_starting = init_.now() < checking_since_ + readiness.start_period;
    services_[*check_].start = init_.now() + (is_starting ? readiness.start_interval : readiness.every);
  }
}

void Services::on_check_end(int status) {
  if (checking_since_ == kNever) {
    return;
  }
  const scenario::Readiness& readiness = init_.spec().readiness;
  const Service& check = services_[*check_];
  last_check_ = status;
  if (status == 0) {
    return give(Sign::kReady);
  }
  note_unready();
  if (check.started_at >= checking_since_ + readiness.start_period && ++failed_checks_ == readiness.retries) {
    give(Sign::kChecked);
    if (readiness.is_needed) {
      init_.fail(fmt::format("it is not ready after {} checks in a row; in the last, {} {}", failed_checks_,
                             name_of(spec_of(*check_)),
                             check.told_to_stop ? "took longer than its `timeout`" : describe_exit(status)));
    }
  }
  schedule_check();
}

void Services::on_listening(uint16_t port) {
  if (port == init_.spec().readiness.port) {
    give(Sign::kReady);
  }
}

bool Services::listens_with(size_t process, uint32_t command) const {
  const auto programs = programs_.find(process);
  return programs != programs_.end() && programs->second.listens(command);
}

void Services::on_family_listening(size_t process, uint32_t command, uint16_t port) {
  follow_programs(process, [&](ServersPrograms& programs) { programs.on_listening(command, port); });
  if (is_program(process) && !std::exchange(services_[process].has_listened, true)) {
    note_stage(process, Stage::kListens);
  }
}

void Services::give(Sign sign) {
  if (sign == Sign::kReady && std::exchange(is_unready_, false)) {
    note_stage_of_each_run(Stage::kReady);
  }
  const bool is_awaited =
      sign == Sign::kEnded || sign == Sign::kChecked ? init_.spec().is_optional : init_.spec().gives_signs;
  if (!std::exchange(signs_given_[static_cast<size_t>(sign)], true) && is_awaited) {
    init_.note(events::kSignNotes[static_cast<size_t>(sign)]);
  }
  if (sign == Sign::kReady) {
    give(Sign::kChecked);
  }
}

bool Services::all_that_run(bool (*is_so)(const Service&)) const {
  for (size_t process = 0; process < services_.size(); ++process) {
    if (is_run(process) && !is_so(services_[process])) {
      return false;
    }
  }
  return true;
}

bool Services::is_at_rest() const {
  if (has_settled_ || ((is_held_ || taker_) && is_powered_)) {
    return has_settled_;
  }
  for (size_t process = 0; process < services_.size(); ++process) {
    const Service& service = services_[process];
    const bool is_waited_for = spec_of(process).expect.awaited();
    if (process != check_ &&
        (service.runs ? is_waited_for : service.start != kNever && (is_waited_for || !service.restarts.pending))) {
      return false;
    }
  }
  return true;
}

void Services::note_presence() {
  bool is_up = false;
  for (size_t process = 0; process < services_.size(); ++process) {
    const bool is_about_to_start = presence_changes_ == 0 && services_[process].started_at == kNever &&
                                   is_listed_at_first_ && is_due_to_start(process);
    is_up |= is_run(process) && (services_[process].runs || is_about_to_start);
  }
  if (is_up == (is_listed_at_first_ == (presence_changes_ % 2 == 0))) {
    return;
  }
  if (const uint32_t most = guest::world().presence().most_changes(); presence_changes_ == most) {
    return init_.fail(fmt::format("it has started or stopped more often than the limit of {} times", most));
  }
  init_.note(events::Presence::note_of(presence_changes_++));
}

void Services::review() {
  if (init_.spec().container) {
    note_presence();
  }
  if (!has_settled_ && is_at_rest() && !init_.timeline().may_start_programs(init_.spec())) {
    has_settled_ = true;
    init_.settle();
  }
}

void Services::foresee() {
  services_.resize(init_.spec().processes.size());
  if (const size_t starts = count_listed_starts(init_.spec()); std::exchange(listed_starts_, starts) != starts) {
    has_settled_ = is_at_rest() && !init_.timeline().may_start_programs(init_.spec());
  }
  if (has_settled_) {
    init_.settle();
  }
}

void Services::add_to(guest::Report& report) const {
  report.has_finished = !has_one_died_;
  if (const uint16_t port = init_.spec().readiness.port; port != 0 && is_unready_) {
    report.warnings.push_back(fmt::format("it never got ready, since nothing listened on port {}", port));
  }
  for (size_t process = 0; process < services_.size(); ++process) {
    const Service& service = services_[process];
    const scenario::Process& spec = spec_of(process);
    const auto unmet = [&](const std::string& what) {
      report.unmet_expectations.push_back(describe_unmet(spec, what));
    };
    if (process == check_) {
      if (last_check_.value_or(0) != 0) {
        report.warnings.push_back("it never got ready; in its last check, " + name_of(spec) + " " +
                                  describe_exit(*last_check_));
      }
      continue;
    }
    if (process == taker_ && service.runs) {
      report.warnings.emplace_back("it was still copying a folder from another guest at the end");
    }
    report.has_finished &= !service.runs || process == giver_;
    if (is_held_ && is_powered_ && is_run(process) && spec.expect.awaited()) {
      unmet("was still waiting at the end for " +
            guest::world().scenario().cues[release_of(init_.spec())->cued.cue].text);
    } else if (taker_ && is_powered_ && is_run(process) && spec.expect.awaited()) {
      unmet("was still waiting at the end for the copy of another guest's folder");
    } else if (const auto objection = service.is_dying() ? objection_to_death(process) : std::nullopt) {
      unmet(*objection);
    } else if (service.is_dying() && service.death.restarts() && !service.is_kept_down && spec.expect.awaited()) {
      unmet(describe_exit(service.death.status) + " and had not started again at the end");
    } else if (service.start != kNever && service.restarts.pending && spec.expect.awaited()) {
      unmet(describe_exit(*service.restarts.pending) + " and had not started again at the end");
    } else if (service.failure_to_mend && spec.expect.awaited() && !service.told_to_stop) {
      unmet(describe_exit(*service.failure_to_mend) + " and an event kept it from starting again");
    } else if (service.start != kNever && !service.restarts.pending && spec.expect.judged() &&
               (spec.expect.awaited() || paused_at_ == kNever)) {
      unmet("had not started at the end");
    } else if (service.lives() && spec.expect.awaited()) {
      unmet("was still running at the end");
    } else if (service.has_defied_stop || (service.lives() && service.told_to_stop && must_leave_at_its_stop(spec))) {
      (service.leave == kNever ? report.unmet_expectations : report.warnings)
          .push_back(name_of(spec) + " had not obeyed its `stop` at the end");
    }
    if (service.failure_to_tell) {
      report.warnings.push_back(name_of(spec) + " " + describe_exit(*service.failure_to_tell));
    }
    if (const uint32_t failures = service.restarts.own_failures; failures > 0) {
      report.warnings.push_back(fmt::format("`restart` has hidden {} failure{} of {}, which last {}", failures,
                                            failures == 1 ? "" : "s", name_of(spec),
                                            describe_exit(service.restarts.last_own_failure)));
    }
  }
}

}  // namespace simclock::kernel
