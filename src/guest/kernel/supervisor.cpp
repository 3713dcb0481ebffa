#include "guest/kernel/supervisor.h"

#include <fcntl.h>

#include <algorithm>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/core/thread.h"
#include "guest/kernel/cpu/cpu.h"
#include "guest/kernel/files/disk/disk.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/files/tree/volume.h"
#include "guest/kernel/net/ip/ip_layer.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/process/lifecycle.h"
#include "guest/kernel/signals/signals.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

using EventKind = scenario::GuestEvent::Kind;

// How often a process that waits for its turn looks again.
constexpr Duration kTurnPeriod = 10us;
// One that never blocks keeps the next waiting for 20,000 calls, many more than an interpreter makes as it starts.
constexpr Duration kLongestTurn = 10ms;

// In Shadow, no thread blocks for the disk.
bool is_busy(const Thread* thread) {
  return thread->runnable() || thread->step == Step::kPagedIn || thread->on_signal() == OnSignal::kIgnore;
}

}  // namespace

Supervisor::Supervisor(Kernel& kernel, Cpu& cpu) : kernel_(kernel), cpu_(cpu), services_(kernel.spec()) {
  kernel.processes().init = this;
  kernel.network().ip().follow(timeline_);
  power_on();
}

void Supervisor::act() {
  const bool was_paused = paused_;
  while (timeline_.next_at(kernel_.spec()) <= kernel_.now()) {
    if (const auto event = timeline_.take(kernel_.spec())) {
      apply(*event);
    }
  }
  // What the NIC kept is answered at once. Any event of this instant may change the link, or stop the guest again.
  if (paused_ != was_paused) {
    kernel_.network().set_paused(paused_);
  }
  for (size_t index = 0; index < services_.all().size() && !paused_; ++index) {
    if (services_.all()[index].start <= kernel_.now() && waits_for_turn(index)) {
      // All that wait look at the same instants.
      services_.put_off(index, kernel_.now() + kTurnPeriod - kernel_.now().time_since_epoch() % kTurnPeriod);
    }
    if (services_.all()[index].start <= kernel_.now()) {
      start(index);
    }
    if (services_.all()[index].stop <= kernel_.now()) {
      stop(index);
    }
  }
  resuming_ = (was_paused || resuming_) && !paused_;
  review();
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
    case EventKind::kSignal:
      return signal_services(static_cast<int>(event.value));
    case EventKind::kSet:
    case EventKind::kUnset:
      return follow_settings();
    default:
      return;
  }
}

void Supervisor::signal_services(int signal) {
  services_.on_signalled(signal);
  for (const Services::Service& service : services_.all()) {
    if (service.pid != 0) {
      kernel_.processes().send_signal(service.pid, signal);
    }
  }
}

void Supervisor::follow_settings() {
  const scenario::GuestSettings settings = timeline_.settings(guest::world().scenario(), kernel_.id());
  kernel_.set_clock_error(settings.clock);
  kernel_.files().volume().disk().follow(settings.disk, {guest::world().scenario(), kernel_.id(), timeline_});
  kernel_.files().volume().write_back().schedule();
  kernel_.network().ip().follow(timeline_);
  cpu_.follow(settings.speed_thousandths);
}

void Supervisor::power_on() {
  powered_ = true;
  kernel_.hostname = kernel_.spec().name;
  services_.power_on(kernel_.spec(), kernel_.now(), kernel_.random());
}

void Supervisor::power_off() {
  powered_ = false;
  kernel_.network().set_powered(false);
  set_paused(false);
  destroy_all_processes(kernel_);
  kernel_.open_lines().note_kill([this](guest::OutputStream stream) { kernel_.write_output(stream, {}); });
  kernel_.files().lose_power();
  std::ignore = kernel_.take_charges();  // No kernel has done this work, so it must not hold up the next start.
  services_.power_off();
}

void Supervisor::set_paused(bool paused) {
  if (std::exchange(paused_, paused) != paused) {
    cpu_.set_paused(paused);
  }
}

// Shadow starts a host's processes of one instant in the order of its list, and runs each until it blocks. Those after
// a host's first are the only ones that are wrapped.
bool Supervisor::waits_for_turn(size_t index) const {
  const std::vector<scenario::Process>& specs = kernel_.spec().processes;
  for (size_t earlier = index; !specs[index].wrapped_program.empty() && earlier-- > 0;) {
    if (specs[earlier].start == specs[index].start) {
      const Services::Service& service = services_.all()[earlier];
      const Process* process = service.pid != 0 ? kernel_.processes().find(service.pid) : nullptr;
      return service.start != kNever || (process != nullptr && kernel_.now() < last_started_ + kLongestTurn &&
                                         std::ranges::any_of(process->threads(), is_busy));
    }
  }
  return false;
}

void Supervisor::start(size_t index) {
  last_started_ = kernel_.now();
  const scenario::Process& spec = kernel_.spec().processes[index];
  const Result<int> pid = spawn_process(kernel_, {AT_FDCWD, spec.program, 0, spec.arguments, spec.environment});
  services_.on_started(index, pid ? *pid : 0);
  if (!pid) {
    kernel_.outbox().add_failure(kernel_.now(), describe_failed_start(spec, pid.error().code));
  }
}

void Supervisor::stop(size_t index) {
  services_.on_told_to_stop(index);
  if (const int pid = services_.all()[index].pid; pid != 0) {
    kernel_.processes().send_signal(pid, kernel_.spec().processes[index].stop_signal);
  }
}

void Supervisor::on_child_exit(int pid, int status) {
  if (const auto failure = services_.on_exit(kernel_.spec(), pid, status)) {
    kernel_.outbox().add_failure(kernel_.now(), *failure);
  }
  review();
}

void Supervisor::review() {
  if (!settled_ && services_.is_settled(kernel_.spec()) && !timeline_.may_start_again(kernel_.spec())) {
    settled_ = true;
    kernel_.outbox().add_settled(kernel_.now());
  }
  foresee();
}

void Supervisor::foresee() {
  next_action_ = timeline_.next_at(kernel_.spec());
  for (const Services::Service& service : services_.all()) {
    next_action_ = paused_ ? next_action_ : std::min({next_action_, service.start, service.stop});
  }
}

}  // namespace simclock::kernel
