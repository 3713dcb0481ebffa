#include <poll.h>
#include <sys/wait.h>
#include <array>

#include <cstring>

#include "guest/kernel/signals/signals.h"

namespace simclock::kernel {

std::string signal_name(int signal) {
  const char* abbreviation = sigabbrev_np(signal);
  return abbreviation != nullptr ? std::string("SIG") + abbreviation : "signal " + std::to_string(signal);
}

std::string describe_exit(int status) {
  return WIFSIGNALED(status) ? "was killed by " + signal_name(WTERMSIG(status))
                             : "exited with status " + std::to_string(WEXITSTATUS(status));
}

siginfo_t make_signal_info(int signal, int code) {
  siginfo_t info;
  std::memset(&info, 0, sizeof info);
  info.si_signo = signal;
  info.si_code = code;
  return info;
}

siginfo_t make_signal_info(int signal, int code, const Process& sender) {
  siginfo_t info = make_signal_info(signal, code);
  info.si_pid = sender.pid;
  info.si_uid = sender.credentials.uid;
  return info;
}

siginfo_t make_readiness_info(int signal, int reason, int descriptor) {
  constexpr std::array kBands{POLLIN | POLLRDNORM,           POLLOUT | POLLWRNORM | POLLWRBAND,
                              POLLIN | POLLRDNORM | POLLMSG, POLLERR,
                              POLLPRI | POLLRDBAND,          POLLHUP | POLLERR};
  // To these, a positive code would mean something else.
  constexpr SignalSet kHaveOwnCodes = signal_bit(SIGILL) | signal_bit(SIGFPE) | signal_bit(SIGSEGV) |
                                      signal_bit(SIGBUS) | signal_bit(SIGTRAP) | signal_bit(SIGCHLD) |
                                      signal_bit(SIGSYS);
  siginfo_t info = make_signal_info(signal, (signal_bit(signal) & kHaveOwnCodes) != 0 ? SI_SIGIO : reason);
  info.si_band = kBands.at(reason - POLL_IN);
  info.si_fd = descriptor;
  return info;
}

siginfo_t make_child_info(const Process& child, int status) {
  siginfo_t info = make_signal_info(SIGCHLD, CLD_EXITED, child);
  info.si_utime = child.cpu_time.user / kClockTick;
  info.si_stime = child.cpu_time.system / kClockTick;
  if (WIFEXITED(status)) {
    info.si_status = WEXITSTATUS(status);
  } else if (WIFCONTINUED(status)) {
    info.si_code = CLD_CONTINUED;
    info.si_status = SIGCONT;
  } else if (WIFSTOPPED(status)) {
    info.si_code = CLD_STOPPED;
    info.si_status = WSTOPSIG(status);
  } else {
    info.si_code = WCOREDUMP(status) ? CLD_DUMPED : CLD_KILLED;
    info.si_status = WTERMSIG(status);
  }
  return info;
}

}  // namespace simclock::kernel
