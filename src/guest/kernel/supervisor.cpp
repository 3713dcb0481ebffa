#include "guest/kernel/supervisor.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <algorithm>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/cpu/cpu.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/output_file.h"
#include "guest/kernel/files/tree/drive.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/ipc/unnamed_pipes.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/name_service.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/process/lifecycle.h"
#include "guest/kernel/signals/signals.h"
#include "guest/kernel/sysv/system_v.h"
#include "guest/world.h"
#include "scenario/guest_paths.h"
#include "scenario/program_places.h"

namespace simclock::kernel {
namespace {

using EventKind = scenario::GuestEvent::Kind;
using Role = scenario::Process::Role;

// How often a process that waits for its turn looks again.
constexpr Duration kTurnPeriod = 10us;
// One that never blocks keeps the next waiting for 20,000 calls, many more than an interpreter makes as it starts.
constexpr Duration kLongestTurn = 10ms;

// In Shadow, no thread blocks for the disk.
bool is_busy(const Thread* thread) {
  return thread->runnable() || thread->step == Step::kPagedIn || thread->on_signal() == OnSignal::kIgnore;
}

// It will be dropped, or will only stop the process.
bool goes_unfelt(const Process& target, int signal) {
  const Disposition disposition = disposition_of(target, signal);
  const bool is_blocked = !target.zombie() && (target.threads().front()->signals.blocked & signal_bit(signal)) != 0;
  return (disposition == Disposition::kIgnore || disposition == Disposition::kStop) && !is_blocked;
}

}  // namespace

Supervisor::Supervisor(Kernel& kernel, Cpu& cpu)
    : kernel_(kernel),
      cpu_(cpu),
      services_(*this, kernel.spec()),
      last_pids_(kernel.spec().processes.size()),
      lives_(last_pids_.size()) {
  kernel.processes().init = this;
  power_on();
}

void Supervisor::note_cue(scenario::CueId cue, Instant at) {
  timeline_.note_cue(spec(), cue, at);
  next_action_ = std::min(next_action_, timeline_.next_at(spec()));
}

void Supervisor::act() {
  const bool was_paused = paused_;
  while (timeline_.next_at(kernel_.spec()) <= kernel_.now()) {
    if (const auto event = services_.take_event(timeline_, kernel_.id())) {
      apply(*event);
    }
  }
  // What the NIC kept is answered at once. Any event of this instant may change the link, or stop the guest again.
  if (paused_ != was_paused) {
    kernel_.network().set_paused(paused_);
  }
  services_.act();
  look_for_survivors();
  resuming_ = (was_paused || resuming_) && !paused_;
  plan();
}

void Supervisor::finish_resuming() {
  resuming_ = false;
  for (Process* process : kernel_.processes().all()) {
    put_signals_before_calls(*process);
  }
}

void Supervisor::apply(const scenario::GuestEvent& event) {
  switch (event.kind) {
    case EventKind::kStart:
      kernel_.network().set_powered(true);
      return power_on();
    case EventKind::kKill:
      return power_off();
    case EventKind::kPause:
    case EventKind::kResume:
      return set_paused(event.kind == EventKind::kPause && powered_);
    case EventKind::kSet:
    case EventKind::kUnset:
      return follow_settings(event);
    case EventKind::kCorrupt:
      return kernel_.files().corrupt(guest::world().scenario().corruptions[event.value]);
    case EventKind::kRenew:
      return renew(spec().renewals[event.value]);
    case EventKind::kMove:
      return names().note_move(guest::world().names(), {event.value});
    default:
      return;
  }
}

void Supervisor::follow_settings(const scenario::GuestEvent& event) {
  const scenario::GuestSettings settings = timeline_.settings(guest::world().scenario(), kernel_.id());
  kernel_.set_clock_error(settings.clock);
  kernel_.files().volume().follow_settings(event, settings);
  kernel_.network().ip().change_uplink(settings.uplink);
  cpu_.follow(settings.speed_thousandths);
  cpu_.set_quota(settings.quota_thousandths);
  names().settings = settings.dns;
}

void Supervisor::renew(const scenario::Renewal& renewal) {
  if (!renewal.image.empty()) {
    kernel_.files().change_image(timeline_.version());
  }
  for (const uint32_t disk : renewal.emptied_disks) {
    kernel_.files().volume().drive(disk).note_loss_of_all();
    kernel_.files().empty_disk(disk);
  }
  std::ignore = kernel_.take_charges();
}

NameServer::State& Supervisor::names() { return kernel_.network().names().state(); }

void Supervisor::power_on() {
  powered_ = true;
  kernel_.hostname = kernel_.spec().host_name();
  kernel_.network().ip().set_address(names().address_of(guest::world().names(), kernel_.id()));
  services_.power_on();
}

void Supervisor::power_off() {
  powered_ = false;
  kernel_.network().set_powered(false);
  set_paused(false);
  destroy_all_processes(kernel_);
  break_off_all_lines(kernel_);
  caught_ = {};
  kernel_.files().lose_power();
  std::ignore = kernel_.take_charges();  // No kernel has done this work, so it must not hold up the next start.
  running_.clear();
  services_.power_off();
}

void Supervisor::set_paused(bool paused) {
  if (std::exchange(paused_, paused) != paused) {
    cpu_.set_paused(paused);
    services_.set_paused(paused);
  }
}

// Shadow starts a host's processes of one instant in the order of its list, and runs each until it blocks. Those after
// a host's first are the only ones that are wrapped.
bool Supervisor::waits_for_turn(size_t index) const {
  const std::vector<scenario::Process>& specs = kernel_.spec().processes;
  for (size_t earlier = index; !specs[index].wrapped_program.empty() && earlier-- > 0;) {
    if (specs[earlier].start == specs[index].start) {
      const Process* process = kernel_.processes().find(last_pids_[earlier]);
      return services_.is_due_to_start(earlier) ||
             (process != nullptr && kernel_.now() < last_started_ + kLongestTurn &&
              std::ranges::any_of(process->threads(), is_busy));
    }
  }
  return false;
}

// All that wait look at the same instants.
Instant Supervisor::turn_of(size_t process) const {
  return waits_for_turn(process) ? now() + kTurnPeriod - now().time_since_epoch() % kTurnPeriod : now();
}

void Supervisor::start(size_t process) {
  last_started_ = now();
  const scenario::Process& wanted = spec().processes_in(timeline_.version())[process];
  if (scenario::starts_as_container(spec(), process) && last_pids_[process] != 0) {
    kernel_.files().renew_for_container();
    kernel_.hostname = spec().host_name();
    if (kernel_.processes().thread_count() == 0) {
      kernel_.system_v() = {};
    }
  }
  // The carrier fills read-only mounts too, before the guest's own programs start.
  if (wanted.role == Role::kTake || wanted.role == Role::kRun) {
    kernel_.files().volume().has_read_only_mount =
        wanted.role == Role::kRun && std::ranges::any_of(spec().mounts, &scenario::GuestMount::read_only);
  }
  const Result<int> pid =
      spawn_process(kernel_, {AT_FDCWD, wanted.program, 0, wanted.arguments, wanted.environment},
                    scenario::places_of_program(spec(), wanted),
                    wanted.is_carrier() ? scenario::User::root() : spec().user, scenario::bounds_of(spec(), wanted));
  last_pids_[process] = pid ? *pid : 0;
  if (!pid) {
    services_.on_cannot_start(process, pid.error().code);
    return services_.on_exit(process, W_EXITCODE(1, 0));
  }
  running_[*pid] = process;
  kernel_.processes().find(*pid)->origin = process;
  kernel_.processes().find(*pid)->life = ++lives_[process];
  kernel_.open_lines().note_start(process);
  if (wanted.role == Role::kCheck) {
    kernel_.files().discard_output(*kernel_.processes().find(*pid));
  } else if (scenario::has_open_input(spec(), wanted)) {
    give_silent_input(*kernel_.processes().find(*pid));
  }
}

void Supervisor::signal(size_t process, int signal) {
  if (Process* target = kernel_.processes().find(last_pids_[process])) {
    target->signals.returned_from = 0;
    if (goes_unfelt(*target, signal)) {
      services_.on_signal_ignored(process, signal);
    } else if (disposition_of(*target, signal) != Disposition::kTerminate) {
      services_.on_signal_caught(process, signal);
      caught_.add(process, signal, now());
    }
    kernel_.processes().send_signal(target->pid, signal);
  }
}

void Supervisor::look_for_survivors() {
  caught_.look(now(), [this](uint32_t process, int signal) {
    const Process* target = kernel_.processes().find(last_pids_[process]);
    if (target == nullptr || target->exit_status) {
      return true;
    }
    // A handler blocks its signal.
    const bool has_survived =
        (target->threads().front()->signals.blocked & signal_bit(signal)) == 0 && !target->stopped &&
        std::ranges::all_of(target->threads(), [](const Thread* thread) { return thread->state_letter() == 'S'; });
    if (has_survived) {
      services_.on_signal_survived(process, signal);
    }
    return has_survived;
  });
}

void Supervisor::kill_group(size_t process) {
  if (const int pid = last_pids_[process]; pid != 0) {
    kernel_.processes().send_signal(-pid, SIGKILL);
    if (running_.contains(pid)) {
      kernel_.processes().send_signal(pid, SIGKILL);
    }
  }
}

void Supervisor::kill_all() {
  for (const Process* process : kernel_.processes().all()) {
    kernel_.processes().send_signal(process->pid, SIGKILL);
  }
}

bool Supervisor::has_family(size_t process) const {
  return std::ranges::any_of(kernel_.processes().all(),
                             [&](const Process* each) { return each->origin == process && !each->zombie(); });
}

void Supervisor::on_signal_spent(int pid, int signal) {
  if (const auto own = running_.find(pid); own != running_.end()) {
    services_.on_signal_spent(own->second, signal);
  }
}

// A wrapper raises the signal that its child dies of. A parent that has sent the signal itself is no such wrapper.
void Supervisor::note_signal_from_kin(Process& target, int signal) {
  target.signals_from_kin |= signal_bit(signal);
  if (Process* parent = kernel_.processes().find(target.parent_pid);
      parent != nullptr && !kernel_.scheduler().idle() && parent != &kernel_.scheduler().current().process()) {
    parent->signals_to_pass_on |= signal_bit(signal);
  }
}

void Supervisor::on_signal_sent(uint32_t origin, Process& target, int signal, bool is_to_itself) {
  if (is_to_itself) {
    target.own_signals |= signal == SIGPIPE ? 0 : signal_bit(signal);
    if ((target.signals_to_pass_on & signal_bit(signal)) != 0) {
      note_signal_from_kin(target, signal);
    }
  } else if (origin == target.origin) {
    note_signal_from_kin(target, signal);
  } else if (powered_ && !target.exit_status && !is_of_earlier_life(target) && !goes_unfelt(target, signal)) {
    target.sent_away_by = std::ranges::count(kRequestsToLeave, signal) > 0 ? signal : target.sent_away_by;
    services_.on_signal_from_another(target.origin, signal);
  }
}

bool Supervisor::is_spare(const Process& child, int status) {
  const auto serves_instead = [&](const Process* other) {
    return other->origin == child.origin && other->command == child.command &&
           (other->has_listened || other->is_below_a_listener) && !other->exit_status;
  };
  return status != 0 && !WIFSIGNALED(status) && !child.has_listened && !child.is_below_a_listener &&
         services_.listens_with(child.origin, child.command) &&
         std::ranges::any_of(kernel_.processes().all(), serves_instead);
}

void Supervisor::on_death(const Process& process, int status) {
  if (!powered_) {
    return;
  }
  if (const auto own = running_.find(process.pid); own != running_.end()) {
    services_.on_death(own->second, status);
  } else if (!is_of_earlier_life(process)) {
    services_.on_child_death(process.origin, {.pid = process.pid,
                                              .status = status,
                                              .signals_from_kin = process.signals_from_kin,
                                              .own_signals = process.own_signals,
                                              .sent_away_by = process.sent_away_by,
                                              .command = process.command,
                                              .has_execed = process.has_execed,
                                              .is_orphan = process.parent_pid == kInitPid,
                                              .has_listened = process.has_listened,
                                              .is_below_a_listener = process.is_below_a_listener,
                                              .is_spare = is_spare(process, status)});
  }
}

void Supervisor::on_exec(const Process& process) {
  if (!is_of_earlier_life(process)) {
    services_.on_command(process.origin, process.command);
  }
}

void Supervisor::on_parting_words(const Process& process, std::string_view bytes) {
  if (!is_of_earlier_life(process)) {
    services_.on_parting_words(process.origin, process.pid, bytes);
  }
}

void Supervisor::on_listening(uint16_t port) {
  Process& listener = kernel_.scheduler().current().process();
  listener.has_listened = true;
  if (!is_of_earlier_life(listener)) {
    services_.on_family_listening(listener.origin, listener.command, port);
  }
  services_.on_listening(port);
}

void Supervisor::on_change_in_memory() {
  if (!kernel_.scheduler().idle()) {
    services_.on_change_in_memory(kernel_.scheduler().current().process().origin);
  }
}

bool Supervisor::is_of_earlier_life(const Process& process) const { return process.life != lives_[process.origin]; }

void Supervisor::on_child_exit(int pid, int status) {
  if (const auto ended = running_.extract(pid)) {
    services_.on_exit(ended.mapped(), status);
    plan();
  } else if (powered_) {
    services_.on_orphans_end();
  }
}

bool Supervisor::may_interrupt() const {
  return services_.has_settled() || next_action_ != kNever || timeline_.has_more(spec());
}

void Supervisor::foresee() {
  timeline_.foresee(spec());
  last_pids_.resize(spec().processes.size());
  lives_.resize(last_pids_.size());
  services_.foresee();
  plan();
}

void Supervisor::plan() {
  next_action_ = std::min({timeline_.next_at(spec()), services_.next_action(), paused_ ? kNever : caught_.next_look()});
}

}  // namespace simclock::kernel
