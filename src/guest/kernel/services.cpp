#include "guest/kernel/services.h"

#include <sys/wait.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "guest/kernel/process/lifecycle.h"
#include "guest/kernel/signals/signals.h"

namespace simclock::kernel {
namespace {

using Expected = scenario::Expectation::Kind;

// Guests that start together must not read the same clock: Raft members seed their timers from it.
constexpr Duration kStartJitter = 100us;
// A shell reports death by a signal as this plus its number.
constexpr int kShellSignalBase = 128;

bool meets(const scenario::Process& spec, int status, bool told_to_stop) {
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  const int code = signal != 0 ? kShellSignalBase + signal : WEXITSTATUS(status);
  const bool excused = told_to_stop && spec.expect.excused_by_stop;
  const bool stopped_as_told = excused && signal == spec.stop_signal;
  switch (spec.expect.kind) {
    case Expected::kExitStatus:
      return code == spec.expect.value || (stopped_as_told && spec.expect.value == 0);
    case Expected::kSignal:
      return signal == spec.expect.value;
    case Expected::kRunning:
      return excused;
    case Expected::kAny:
      break;
  }
  return true;
}

uint64_t bit_of(int signal) { return signal >= 1 && signal < NSIG ? uint64_t{1} << (signal - 1) : 0; }

// It died of such a signal, or left in good order after one that asks for that.
bool ended_by_event(int status, uint64_t signals_sent) {
  const uint64_t causes = WIFSIGNALED(status)        ? bit_of(WTERMSIG(status))
                          : WEXITSTATUS(status) == 0 ? bit_of(SIGTERM) | bit_of(SIGINT) | bit_of(SIGQUIT)
                                                     : bit_of(WEXITSTATUS(status) - kShellSignalBase);
  return (causes & signals_sent) != 0;
}

std::string describe(const scenario::Expectation& expect) {
  if (expect.kind == Expected::kRunning) {
    return "it to keep running";
  }
  return expect.kind == Expected::kSignal ? "death by " + signal_name(expect.value)
                                          : "exit status " + std::to_string(expect.value);
}

std::string name_of(const scenario::Process& spec) {
  const std::string& program = spec.wrapped_program.empty() ? spec.program : spec.wrapped_program;
  return program.substr(program.rfind('/') + 1);
}

}  // namespace

void Services::power_on(const scenario::Guest& spec, Instant now, Random& random) {
  for (size_t index = 0; index < services_.size(); ++index) {
    const scenario::Process& process = spec.processes[index];
    if (!process.stop || *process.stop > now) {
      const Instant start = std::max(process.start, now) + Duration{random.below(kStartJitter.count())};
      services_[index] = {.start = start, .stop = std::max(process.stop.value_or(kNever), start)};
    }
  }
}

void Services::power_off() {
  std::ranges::fill(services_, Service{});
  has_one_died_ = false;
}

void Services::on_started(size_t index, int pid) {
  services_[index].start = kNever;
  services_[index].pid = pid;
}

void Services::put_off(size_t index, Instant start) {
  services_[index].start = start;
  services_[index].stop = std::max(services_[index].stop, start);
}

void Services::on_told_to_stop(size_t index) {
  services_[index].stop = kNever;
  services_[index].told_to_stop = true;
}

void Services::on_signalled(int signal) {
  for (Service& service : services_) {
    service.signals_sent |= service.pid != 0 ? bit_of(signal) : 0;
  }
}

std::optional<std::string> Services::on_exit(const scenario::Guest& spec, int pid, int status) {
  const auto service = std::ranges::find(services_, pid, &Service::pid);
  if (service == services_.end()) {
    return std::nullopt;
  }
  const scenario::Process& process = spec.processes[service - services_.begin()];
  const Service ended = std::exchange(*service, {});
  has_one_died_ |= WIFSIGNALED(status) || bit_of(WEXITSTATUS(status) - kShellSignalBase) != 0;
  if (meets(process, status, ended.told_to_stop) || ended_by_event(status, ended.signals_sent)) {
    return std::nullopt;
  }
  return name_of(process) + " " + describe_exit(status) + ", but the scenario expects " + describe(process.expect);
}

bool Services::is_settled(const scenario::Guest& spec) const {
  for (size_t index = 0; index < services_.size(); ++index) {
    if (services_[index].start != kNever || (services_[index].pid != 0 && spec.processes[index].expect.awaited())) {
      return false;
    }
  }
  return true;
}

bool Services::have_finished() const { return !has_one_died_ && std::ranges::none_of(services_, &Service::pid); }

std::vector<std::string> Services::unmet_expectations(const scenario::Guest& spec) const {
  std::vector<std::string> unmet;
  for (size_t index = 0; index < services_.size(); ++index) {
    const scenario::Process& process = spec.processes[index];
    const bool waiting = services_[index].start != kNever;
    if ((waiting && process.expect.kind != Expected::kAny) || (services_[index].pid != 0 && process.expect.awaited())) {
      unmet.push_back(name_of(process) + (waiting ? " had not started" : " was still running") +
                      " at the end, but the scenario expects " + describe(process.expect));
    }
  }
  return unmet;
}

std::string describe_failed_start(const scenario::Process& spec, int error) {
  return "cannot run " + spec.program + ": " + strerrordesc_np(error);
}

}  // namespace simclock::kernel
