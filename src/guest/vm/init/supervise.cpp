// Starts and stops the scenario's processes on time. The worker judges how they end.
#include <grp.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/timex.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/child_process.h"
#include "guest/guest.h"
#include "guest/vm/init/init.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {
namespace {

constexpr rlim_t kOpenFiles = 1 << 20;
constexpr unsigned long kUsualTimerSlackNs = 50'000;

Instant now() { return kStart + WallClock::now().time_since_epoch() - guest::kUptimeAtStart; }

[[noreturn]] void become(const scenario::Process& process, uint32_t index, const scenario::User& user) {
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  setsid();
  setpriority(PRIO_PROCESS, 0, 0);
  prctl(PR_SET_TIMERSLACK, kUsualTimerSlackNs);
  if (setgroups(user.groups.size(), user.groups.data()) == 0 && setgid(user.gid) == 0 && setuid(user.uid) == 0) {
    execve(process.program.c_str(), pointers_to(process.arguments).data(), pointers_to(process.environment).data());
  }
  notify({InitNotice::Kind::kCannotStart, index, static_cast<uint64_t>(errno)});
  _exit(1);
}

class Supervisor {
 public:
  explicit Supervisor(const scenario::Guest& guest)
      : user_(guest.user), processes_(guest.processes), pids_(processes_.size()) {}

  // Returns when there is next something to do.
  Instant act() {
    Instant next = kNever;
    const Instant present = now();
    for (uint32_t index = 0; index < processes_.size(); ++index) {
      scenario::Process& process = processes_[index];
      if (process.start <= present) {
        start(index);
      }
      if (process.stop.value_or(kNever) <= present) {
        stop(index);
      }
      next = std::min({next, process.start, process.stop.value_or(kNever)});
    }
    return next;
  }

  void reap() {
    int status = 0;
    for (pid_t pid = 0; (pid = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (const auto service = std::ranges::find(pids_, pid); service != pids_.end()) {
        *service = 0;
        notify({InitNotice::Kind::kExited, static_cast<uint32_t>(pid), static_cast<uint64_t>(status)});
      }
    }
  }

  void obey(int64_t order) {
    if (order == kOrderToCatchUp) {
      act();
    }
    if (order > 0) {
      timex step{.modes = ADJ_SETOFFSET | ADJ_NANO, .time = {Duration{order} / 1s, (Duration{order} % 1s).count()}};
      check_call(adjtimex(&step), "step the clock");
    }
    for (const pid_t pid : pids_) {
      if (pid != 0 && order < 0) {
        kill(pid, static_cast<int>(-order));
      }
    }
    notify({InitNotice::Kind::kObeyed});
  }

 private:
  void start(uint32_t index) {
    processes_[index].start = kNever;
    pids_[index] = check_call(fork(), "fork");
    if (pids_[index] == 0) {
      become(processes_[index], index, user_);
    }
    notify({InitNotice::Kind::kStarted, index, static_cast<uint64_t>(pids_[index])});
  }

  void stop(uint32_t index) {
    processes_[index].stop.reset();
    if (pids_[index] != 0) {
      notify({InitNotice::Kind::kToldToStop, index});
      kill(pids_[index], processes_[index].stop_signal);
    }
  }

  scenario::User user_;
  std::vector<scenario::Process> processes_;
  std::vector<pid_t> pids_;
};

}  // namespace

void supervise(const scenario::Guest& guest) {
  const rlimit open_files{kOpenFiles, kOpenFiles};
  check_call(setrlimit(RLIMIT_NOFILE, &open_files), "raise the limit on open files");
  // Not real-time: the kernel then has no way to let a dying thread finish what init's wait() spins on.
  check_call(setpriority(PRIO_PROCESS, 0, PRIO_MIN), "raise init's priority");
  prctl(PR_SET_TIMERSLACK, 1);
  sigset_t awaited;
  sigemptyset(&awaited);
  sigaddset(&awaited, SIGCHLD);
  sigaddset(&awaited, SIGPWR);
  sigaddset(&awaited, SIMCLOCK_ORDER_SIGNAL);
  sigprocmask(SIG_BLOCK, &awaited, nullptr);

  Supervisor supervisor(guest);
  for (int signal = 0; signal != SIGPWR;) {
    supervisor.reap();
    const Instant next = supervisor.act();
    const Duration wait = std::max(next - now(), Duration::zero());
    const timespec timeout{wait / 1s, (wait % 1s).count()};
    siginfo_t info{};
    signal = sigtimedwait(&awaited, &info, &timeout);
    // Root's programs may send init the same signal.
    if (signal == SIMCLOCK_ORDER_SIGNAL && info.si_code == SI_KERNEL) {
      supervisor.obey(reinterpret_cast<int64_t>(info.si_ptr));
    }
  }
  kill(-1, SIGKILL);
  notify({InitNotice::Kind::kAllKilled});
  while (wait(nullptr) > 0) {
  }
}

}  // namespace simclock::vm
