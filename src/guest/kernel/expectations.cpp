#include "guest/kernel/expectations.h"

#include <sys/wait.h>

#include "guest/kernel/signals/signals.h"

namespace simclock::kernel {
namespace {

using Expected = scenario::Expectation::Kind;

// A shell reports death by a signal as this plus its number.
constexpr int kShellSignalBase = 128;

std::string describe(const scenario::Expectation& expect) {
  if (expect.kind == Expected::kRunning) {
    return "it to keep running";
  }
  return expect.kind == Expected::kSignal ? "death by " + signal_name(expect.value)
                                          : "exit status " + std::to_string(expect.value);
}

}  // namespace

int fatal_signal(int status) {
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : WEXITSTATUS(status) - kShellSignalBase;
  return signal >= 1 && signal < NSIG ? signal : 0;
}

bool has_succeeded(const scenario::Process& spec, int status, bool told_to_stop) {
  return status == 0 ||
         (told_to_stop && spec.expect.excused_by_stop && WIFSIGNALED(status) && WTERMSIG(status) == spec.stop_signal);
}

bool meets_expectation(const scenario::Process& spec, int status, bool told_to_stop) {
  const int signal = WIFSIGNALED(status) ? WTERMSIG(status) : 0;
  const int code = signal != 0 ? kShellSignalBase + signal : WEXITSTATUS(status);
  switch (spec.expect.kind) {
    case Expected::kExitStatus:
      if (!spec.expect.excused_by_stop && signal != 0) {
        return false;  // Shadow does not take a signal for an exit, as a shell does.
      }
      return code == spec.expect.value || (spec.expect.value == 0 && has_succeeded(spec, status, told_to_stop));
    case Expected::kSignal:
      return signal == spec.expect.value;
    case Expected::kRunning:
      return told_to_stop && spec.expect.excused_by_stop && (status == 0 || fatal_signal(status) == spec.stop_signal);
    case Expected::kNoFailure:
      return status == 0;
    case Expected::kAny:
    case Expected::kWarn:
      break;
  }
  return true;
}

std::string describe_unmet(const scenario::Process& spec, const std::string& what) {
  return name_of(spec) + " " + what + ", but the scenario expects " + describe(spec.expect);
}

}  // namespace simclock::kernel
