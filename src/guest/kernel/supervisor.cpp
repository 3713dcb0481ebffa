#include "guest/kernel/supervisor.h"

#include <fcntl.h>

#include <algorithm>

#include "guest/kernel/core/process_table.h"
#include "guest/kernel/files/file_system.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/process/lifecycle.h"

namespace simclock::kernel {

using EventKind = scenario::GuestEvent::Kind;

Supervisor::Supervisor(Kernel& kernel) : kernel_(kernel), services_(kernel.spec()) {
  kernel.processes().init = this;
  power_on();
}

void Supervisor::act() {
  const std::vector<scenario::GuestEvent>& events = kernel_.spec().events;
  for (; next_event_ < events.size() && events[next_event_].at <= kernel_.now(); ++next_event_) {
    apply(events[next_event_].kind);
  }
  for (size_t index = 0; index < services_.all().size() && !paused_; ++index) {
    if (services_.all()[index].start <= kernel_.now()) {
      start(index);
    }
    if (services_.all()[index].stop <= kernel_.now()) {
      stop(index);
    }
  }
  review();
}

void Supervisor::apply(EventKind event) {
  if (event == EventKind::kStart && !powered_) {
    kernel_.network().set_powered(true);
    power_on();
  } else if (event == EventKind::kKill && powered_) {
    power_off();
  } else if (event == EventKind::kPause || event == EventKind::kResume) {
    set_paused(event == EventKind::kPause && powered_);
  }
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
  kernel_.files().lose_power();
  services_.power_off();
}

void Supervisor::set_paused(bool paused) {
  if (std::exchange(paused_, paused) != paused) {
    kernel_.network().set_paused(paused);
  }
}

void Supervisor::start(size_t index) {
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
  if (!settled_ && services_.is_settled(kernel_.spec(), next_event_)) {
    settled_ = true;
    kernel_.outbox().add_settled(kernel_.now());
  }
  const std::vector<scenario::GuestEvent>& events = kernel_.spec().events;
  next_action_ = next_event_ < events.size() ? events[next_event_].at : kNever;
  for (const Services::Service& service : services_.all()) {
    next_action_ = paused_ ? next_action_ : std::min({next_action_, service.start, service.stop});
  }
}

}  // namespace simclock::kernel
