#include "guest/kernel/supervisor.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstring>

#include "guest/kernel/files/file_system.h"
#include "guest/kernel/net/network_stack.h"
#include "guest/kernel/process/lifecycle.h"
#include "guest/kernel/signals/signals.h"

namespace simclock::kernel {
namespace {

using EventKind = scenario::GuestEvent::Kind;
using Expected = scenario::Expectation::Kind;

// Guests that start together must not read the same clock: Raft members seed their timers from it.
constexpr Duration kStartJitter = 100us;
// A shell reports death by a signal as this plus its number.
constexpr int kShellSignalBase = 128;

bool meets(const scenario::Process& spec, int status, bool told_to_stop) {
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  const int code = signal != 0 ? kShellSignalBase + signal : WEXITSTATUS(status);
  const bool stopped_as_told = told_to_stop && signal == spec.stop_signal;
  switch (spec.expect.kind) {
    case Expected::kExitStatus:
      return code == spec.expect.value || (stopped_as_told && spec.expect.value == 0);
    case Expected::kSignal:
      return signal == spec.expect.value;
    case Expected::kRunning:
      return told_to_stop;
    case Expected::kAny:
      break;
  }
  return true;
}

std::string describe(const scenario::Expectation& expect) {
  if (expect.kind == Expected::kRunning) {
    return "it to keep running";
  }
  return expect.kind == Expected::kSignal ? "death by " + signal_name(expect.value)
                                          : "exit status " + std::to_string(expect.value);
}

std::string name_of(const scenario::Process& spec) { return spec.program.substr(spec.program.rfind('/') + 1); }

}  // namespace

Supervisor::Supervisor(Kernel& kernel) : kernel_(kernel), services_(kernel.spec().processes.size()) {
  kernel.processes().init = this;
  power_on();
}

void Supervisor::act() {
  const std::vector<scenario::GuestEvent>& events = kernel_.spec().events;
  for (; next_event_ < events.size() && events[next_event_].at <= kernel_.now(); ++next_event_) {
    apply(events[next_event_].kind);
  }
  for (size_t index = 0; index < services_.size() && !paused_; ++index) {
    if (services_[index].start <= kernel_.now()) {
      start(index);
    }
    if (services_[index].stop <= kernel_.now()) {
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
  for (size_t index = 0; index < services_.size(); ++index) {
    const scenario::Process& spec = kernel_.spec().processes[index];
    if (!spec.stop || *spec.stop > kernel_.now()) {
      const Duration jitter{kernel_.random().below(kStartJitter.count())};
      const Instant start = std::max(spec.start, kernel_.now()) + jitter;
      services_[index] = {.start = start, .stop = std::max(spec.stop.value_or(kNever), start)};
    }
  }
}

void Supervisor::power_off() {
  powered_ = false;
  kernel_.network().set_powered(false);
  set_paused(false);
  destroy_all_processes(kernel_);
  kernel_.files().lose_power();
  std::ranges::fill(services_, Service{});
}

void Supervisor::set_paused(bool paused) {
  if (std::exchange(paused_, paused) != paused) {
    kernel_.network().set_paused(paused);
  }
}

void Supervisor::start(size_t index) {
  const scenario::Process& spec = kernel_.spec().processes[index];
  services_[index].start = kNever;
  const Result<int> pid = spawn_process(kernel_, {AT_FDCWD, spec.program, 0, spec.arguments, spec.environment});
  if (pid) {
    services_[index].pid = *pid;
  } else {
    kernel_.outbox().add_failure(kernel_.now(),
                                 "cannot run " + spec.program + ": " + strerrordesc_np(pid.error().code));
  }
}

void Supervisor::stop(size_t index) {
  Service& service = services_[index];
  service.stop = kNever;
  service.told_to_stop = true;
  if (service.pid != 0) {
    kernel_.processes().send_signal(service.pid, kernel_.spec().processes[index].stop_signal);
  }
}

void Supervisor::on_child_exit(int pid, int status) {
  const auto service = std::ranges::find(services_, pid, &Service::pid);
  if (service != services_.end()) {
    judge(service - services_.begin(), status);
    *service = {};
    review();
  }
}

void Supervisor::judge(size_t index, int status) {
  const scenario::Process& spec = kernel_.spec().processes[index];
  if (!meets(spec, status, services_[index].told_to_stop)) {
    kernel_.outbox().add_failure(kernel_.now(), name_of(spec) + " " + describe_exit(status) +
                                                    ", but the scenario expects " + describe(spec.expect));
  }
}

bool Supervisor::is_settled() const {
  const scenario::Guest& spec = kernel_.spec();
  for (size_t index = 0; index < services_.size(); ++index) {
    if (services_[index].start != kNever || (services_[index].pid != 0 && spec.processes[index].expect.awaited())) {
      return false;
    }
  }
  return std::ranges::count(std::span{spec.events}.subspan(next_event_), EventKind::kStart,
                            &scenario::GuestEvent::kind) == 0;
}

void Supervisor::review() {
  if (!settled_ && is_settled()) {
    settled_ = true;
    kernel_.outbox().add_settled(kernel_.now());
  }
  const std::vector<scenario::GuestEvent>& events = kernel_.spec().events;
  next_action_ = next_event_ < events.size() ? events[next_event_].at : kNever;
  for (const Service& service : services_) {
    next_action_ = paused_ ? next_action_ : std::min({next_action_, service.start, service.stop});
  }
}

std::vector<std::string> Supervisor::unmet_expectations() const {
  std::vector<std::string> unmet;
  for (size_t index = 0; index < services_.size(); ++index) {
    const scenario::Process& spec = kernel_.spec().processes[index];
    const bool waiting = services_[index].start != kNever;
    if ((waiting && spec.expect.kind != Expected::kAny) || (services_[index].pid != 0 && spec.expect.awaited())) {
      unmet.push_back(name_of(spec) + (waiting ? " had not started" : " was still running") +
                      " at the end, but the scenario expects " + describe(spec.expect));
    }
  }
  return unmet;
}

}  // namespace simclock::kernel
