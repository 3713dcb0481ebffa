// Starts and signals the scenario's processes as the worker orders, and tells it what becomes of them.
#include <fcntl.h>
#include <grp.h>
#include <sched.h>
#include <sys/mount.h>
#include <sys/msg.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/sem.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <sys/timex.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <bit>
#include <csignal>
#include <fstream>
#include <map>
#include <utility>

#include "base/child_process.h"
#include "base/file_descriptor.h"
#include "base/serialize.h"
#include "guest/caught_signals.h"
#include "guest/guest.h"
#include "guest/vm/init/control_group.h"
#include "guest/vm/init/init.h"
#include "guest/vm/init/name_service.h"
#include "guest/vm/init/proc_files.h"
#include "guest/vm/linux/board/wire.h"
#include "scenario/guest_paths.h"
#include "scenario/program_places.h"

namespace simclock::vm {
namespace {

constexpr unsigned long kUsualTimerSlackNs = 50'000;

Instant now() { return kStart + WallClock::now().time_since_epoch() - guest::kUptimeAtStart; }

// One end of a pipe that both reads and writes never finds it closed.
bool open_input(const scenario::User& user) {
  std::array<int, 2> ends{};
  return pipe2(ends.data(), O_CLOEXEC) == 0 && fchown(ends[0], user.uid, user.gid) == 0 &&
         dup2(open(("/proc/self/fd/" + std::to_string(ends[0])).c_str(), O_RDWR | O_CLOEXEC), STDIN_FILENO) == 0;
}

bool set_limit(const scenario::ResourceLimit& wanted) {
  const rlimit limit{wanted.soft, wanted.hard};
  return setrlimit(wanted.resource, &limit) == 0;
}

bool take_on(const scenario::Bounds& bounds) {
  for (uint64_t left = bounds.dropped_capabilities; left != 0; left &= left - 1) {
    if (prctl(PR_CAPBSET_DROP, long{std::countr_zero(left)}) != 0) {
      return false;
    }
  }
  return std::ranges::all_of(bounds.limits, set_limit);
}

std::string program_of(const scenario::Guest& guest, const scenario::Process& process) {
  for (const std::string& place : scenario::places_of_program(guest, process)) {
    struct stat status {};
    if (stat(place.c_str(), &status) == 0 ? S_ISREG(status.st_mode) && access(place.c_str(), X_OK) == 0
                                          : !scenario::means_no_program(errno)) {
      return place;
    }
  }
  return process.program;
}

[[noreturn]] void become(const scenario::Guest& guest, uint32_t index, const scenario::Process& process,
                         const std::optional<ControlGroup>& group) {
  const scenario::User user = process.is_carrier() ? scenario::User::root() : guest.user;
  sigset_t none;
  sigemptyset(&none);
  sigprocmask(SIG_SETMASK, &none, nullptr);
  notify({InitNotice::Kind::kStarted, index, static_cast<uint64_t>(setsid())});
  // The guest may have put another folder there. If it has left none, programs start in the old one.
  std::ignore = chdir(guest.working_folder.c_str());
  if (process.role == scenario::Process::Role::kCheck) {
    const int null = open("/dev/null", O_WRONLY | O_CLOEXEC);
    dup2(null, STDOUT_FILENO);
    dup2(null, STDERR_FILENO);
  }
  if (group) {
    group->join();
  }
  setpriority(PRIO_PROCESS, 0, 0);
  prctl(PR_SET_TIMERSLACK, kUsualTimerSlackNs);
  if ((!scenario::has_open_input(guest, process) || open_input(user)) && take_on(scenario::bounds_of(guest, process)) &&
      setgroups(user.groups.size(), user.groups.data()) == 0 && setgid(user.gid) == 0 && setuid(user.uid) == 0) {
    execve(program_of(guest, process).c_str(), pointers_to(process.arguments).data(),
           pointers_to(process.environment).data());
  }
  notify({InitNotice::Kind::kCannotStart, index, static_cast<uint64_t>(errno)});
  _exit(1);
}

// For this process alone. If it fails, so will the first write.
void lift_read_only(const scenario::Guest& guest) {
  if (unshare(CLONE_NEWNS) == 0) {
    for (const scenario::GuestMount& each : guest.mounts) {
      mount(nullptr, each.path.c_str(), nullptr, MS_REMOUNT | MS_BIND, nullptr);
    }
  }
}

void remove_system_v_objects() {
  const auto remove_all = [](const char* table, auto remove) {
    std::ifstream rows(table);
    for (int64_t key = 0, id = 0; rows.ignore(INT_MAX, '\n') >> key >> id;) {
      remove(static_cast<int>(id));
    }
  };
  remove_all("/proc/sysvipc/msg", [](int id) { msgctl(id, IPC_RMID, nullptr); });
  remove_all("/proc/sysvipc/sem", [](int id) { semctl(id, 0, IPC_RMID); });
  remove_all("/proc/sysvipc/shm", [](int id) { shmctl(id, IPC_RMID, nullptr); });
}

class Supervisor {
 public:
  Supervisor(const BootPlan& plan, const FileDescriptor& staging)
      : guest_(plan.guest), staging_(staging), awaited_port_(guest_.readiness.port), names_(plan.names) {
    if (plan.has_control_group) {
      group_.emplace(staging, guest_.cpu);
    }
  }

  // Returns when there is next something to do.
  Instant act() {
    return std::min({look_for_listener(), look_for_survivors(), names_ ? names_->serve(now()) : kNever});
  }

  Instant look_for_survivors() {
    if (caught_.next_look() != kNever) {
      caught_.look(now(), [this](uint32_t process, int signal) {
        const pid_t pid = last_pids_[process];
        const bool has_survived = running_.contains(pid) && sleeps_after(pid, signal);
        if (has_survived) {
          notify({InitNotice::Kind::kSurvived, process, static_cast<uint64_t>(signal)});
        }
        return has_survived || !running_.contains(pid);
      });
    }
    return caught_.next_look();
  }

  // Linux tells nobody of a listen(), so init looks: often at first, and then less, so that a guest that never gets
  // ready can still be idle. Returns when to look again.
  Instant look_for_listener() {
    constexpr int kLooksInTheTimeSoFar = 100;
    const Instant present = now();
    if (awaited_port_ != 0 && present >= next_look_) {
      next_look_ = present + std::clamp<Duration>((present - last_start_) / kLooksInTheTimeSoFar, 1ms, 100ms);
      if (is_listening(awaited_port_)) {
        notify({InitNotice::Kind::kListening, 0, std::exchange(awaited_port_, 0)});
      }
    }
    return awaited_port_ != 0 ? next_look_ : kNever;
  }

  void reap() {
    int status = 0;
    pid_t pid = 0;
    while ((pid = waitpid(-1, &status, WNOHANG)) > 0) {
      if (const auto ended = running_.extract(pid)) {
        notify({InitNotice::Kind::kExited, ended.mapped(), static_cast<uint64_t>(status)});
      }
    }
  }

  void obey(int64_t order) {
    if (order > 0) {
      timex step{.modes = ADJ_SETOFFSET | ADJ_NANO, .time = {Duration{order} / 1s, (Duration{order} % 1s).count()}};
      check_call(adjtimex(&step), "step the clock");
    } else {
      obey(Order::decode(order));
    }
    notify({InitNotice::Kind::kObeyed});
  }

 private:
  void obey(const Order& order) {
    switch (order.kind) {
      case Order::Kind::kStart:
        return start(order.subject);
      case Order::Kind::kSignal:
        return signal(order.subject, order.signal);
      case Order::Kind::kKillGroup:
        kill(-last_pids_[order.subject], SIGKILL);
        return signal(order.subject, SIGKILL);
      case Order::Kind::kCorrupt:
        return corrupt_files(guest_.name);
      case Order::Kind::kQuota:
        return group_.value().set_quota(order.subject);
      case Order::Kind::kKillAll:
        kill(-1, SIGKILL);
        return;
      default:
        names_.value().obey(order);
    }
  }

  void start(uint32_t process) {
    if (scenario::starts_as_container(guest_, process)) {
      renew_etc(staging_, guest_);
    }
    if (scenario::starts_as_container(guest_, process) && last_pids_[process] != 0) {
      renew_mounts(staging_, guest_);
      remove_system_v_objects();
      check_call(sethostname(guest_.host_name().data(), guest_.host_name().size()), "set the host name");
    }
    const auto launch = decode<scenario::Process>(read_boot_file(process));
    const pid_t pid = last_pids_[process] = check_call(fork(), "fork");
    if (pid == 0) {
      if (launch.role == scenario::Process::Role::kTake) {
        lift_read_only(guest_);
      }
      become(guest_, process, launch, group_);
    }
    running_[pid] = process;
    next_look_ = last_start_ = now();
  }

  // Not through /proc, which a program may have covered.
  [[nodiscard]] std::string read_boot_file(uint32_t process) const {
    const std::string path = "../" + std::to_string(process);
    const FileDescriptor file(check_call(openat(staging_.get(), path.c_str(), O_RDONLY | O_CLOEXEC), "find a command"));
    std::string bytes(check_call(lseek(file.get(), 0, SEEK_END), "read a command"), '\0');
    check_call(pread(file.get(), bytes.data(), bytes.size(), 0), "read a command");
    return bytes;
  }

  void signal(uint32_t process, int signal) {
    if (const pid_t pid = last_pids_[process]; running_.contains(pid)) {
      kill(pid, signal);
      if (const Reaction reaction = reaction_of(pid, signal); reaction == Reaction::kIgnores) {
        notify({InitNotice::Kind::kIgnores, process, static_cast<uint64_t>(signal)});
      } else if (reaction == Reaction::kCatches) {
        notify({InitNotice::Kind::kCatches, process, static_cast<uint64_t>(signal)});
        caught_.add(process, signal, now());
      }
    }
  }

  const scenario::Guest& guest_;
  const FileDescriptor& staging_;
  std::map<uint32_t, pid_t> last_pids_;
  std::map<pid_t, uint32_t> running_;
  uint16_t awaited_port_;
  std::optional<NameService> names_;
  std::optional<ControlGroup> group_;
  guest::CaughtSignals caught_;
  Instant last_start_;
  Instant next_look_ = kNever;
};

}  // namespace

void supervise(const BootPlan& plan, const FileDescriptor& staging) {
  // Not real-time: the kernel then has no way to let a dying thread finish what init's wait() spins on.
  check_call(setpriority(PRIO_PROCESS, 0, PRIO_MIN), "raise init's priority");
  prctl(PR_SET_TIMERSLACK, 1);
  sigset_t awaited;
  sigemptyset(&awaited);
  sigaddset(&awaited, SIGCHLD);
  sigaddset(&awaited, SIGIO);
  sigaddset(&awaited, SIGPWR);
  sigaddset(&awaited, SIMCLOCK_ORDER_SIGNAL);
  sigprocmask(SIG_BLOCK, &awaited, nullptr);

  Supervisor supervisor(plan, staging);
  for (int signal = 0; signal != SIGPWR;) {
    supervisor.reap();
    const Duration wait = std::max(supervisor.act() - now(), Duration::zero());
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
