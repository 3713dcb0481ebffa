#include "guest/machine/processes/spawning.h"

#include <linux/futex.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <cstdio>
#include <cstring>
#include <string>

#include "base/error.h"
#include "base/worker_exit.h"
#include "guest/machine/arena.h"
#include "guest/machine/memory/host_memory.h"

namespace simclock::machine::spawning {
namespace {

constexpr size_t kStackBytes = 8 * kMiB;
constexpr timespec kPatience{0, 100'000'000};

// Shared by the worker and the nursery.
struct SpawnRequest {
  static constexpr int kFilled = 0, kPlaced = 1;

  std::atomic<int> state;
  Task task;
  int result;  // A pid, or a negative errno.
};

int worker = 0;
int nursery = 0;
int self = 0;
SpawnRequest* order = nullptr;
// Every new process starts at the top of its own copy, so that stacks do not deepen from generation to generation.
uint8_t* stack = nullptr;

int clone_self(Task task) {
  const auto start = [](void* argument) -> int {
    const Task own = *static_cast<Task*>(argument);
    self = getpid();
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() == worker) {
      own.main(own.first, own.second);
    }
    _exit(1);
  };
  const int pid = clone(start, stack + kStackBytes, CLONE_FILES | (getpid() == worker ? 0 : CLONE_PARENT), &task);
  return pid >= 0 ? pid : -errno;
}

int checked(int pid) {
  if (pid < 0) {
    errno = -pid;
    fail_on_host("start a process for a guest (see ulimit -u)");
  }
  return pid;
}

void fill_orders(void*, void*) {
  for (;;) {
    await(order->state, SpawnRequest::kPlaced, true);
    order->result = clone_self(order->task);
    post(order->state, SpawnRequest::kFilled);
  }
}

}  // namespace

void prepare() {
  worker = self = getpid();
  stack = static_cast<uint8_t*>(host_memory::allocate(kStackBytes, MAP_PRIVATE | MAP_STACK));
  order = static_cast<SpawnRequest*>(host_memory::allocate(sizeof(SpawnRequest), MAP_SHARED));
}

int worker_pid() { return worker; }

int own_pid() { return self; }

int fork_self(Task task) { return checked(clone_self(task)); }

void open_nursery() { nursery = fork_self({fill_orders}); }

bool has_nursery() { return nursery != 0; }

int fork_nursery(Task task) {
  share_cores_with(nursery);
  order->task = task;
  post(order->state, SpawnRequest::kPlaced);
  while (!await(order->state, SpawnRequest::kFilled, false)) {
    if (has_died(nursery)) {
      fail_for_death_of(nursery);
    }
  }
  return checked(order->result);
}

void share_cores_with(int pid) {
  if (cpu_set_t cores{}; sched_getaffinity(0, sizeof cores, &cores) == 0) {
    sched_setaffinity(pid, sizeof cores, &cores);
  }
}

void post(std::atomic<int>& word, int value) {
  word.store(value, std::memory_order_release);
  // A killed process may still be waiting on the word, and must not use up the wake.
  syscall(SYS_futex, &word, FUTEX_WAKE, INT32_MAX);
}

bool await(std::atomic<int>& word, int value, bool patient) {
  for (int seen = 0; (seen = word.load(std::memory_order_acquire)) != value;) {
    if (syscall(SYS_futex, &word, FUTEX_WAIT, seen, patient ? nullptr : &kPatience) != 0 && errno == ETIMEDOUT) {
      return false;
    }
  }
  return true;
}

bool has_died(int pid) {
  siginfo_t exit{};
  return waitid(P_PID, pid, &exit, WEXITED | WNOHANG | WNOWAIT | __WALL) == 0 && exit.si_pid != 0;
}

void fail_for_death_of(int pid) {
  int status = 0;
  waitpid(pid, &status, __WALL);
  // It has met a fault of the host, and has said which on the standard error that we share.
  if (WIFEXITED(status) && is_worker_exit(WEXITSTATUS(status))) {
    _exit(WEXITSTATUS(status));
  }
  Arena::current = nullptr;
  const std::string which = "host process " + std::to_string(pid) + ", which a guest needs, ";
  // No bug of ours raises any but these. The rest come from an operator, or a host that is short of memory.
  constexpr std::array kOwnSignals{SIGABRT, SIGBUS, SIGFPE, SIGILL, SIGSEGV, SIGSYS, SIGTRAP};
  if (WIFSIGNALED(status) && std::ranges::count(kOwnSignals, WTERMSIG(status)) == 0) {
    std::fprintf(stderr, "%swas killed from outside: %s\n", which.c_str(), strsignal(WTERMSIG(status)));
    _exit(1);
  }
  fatal(which + (WIFSIGNALED(status) ? std::string("died: ") + strsignal(WTERMSIG(status)) : "exited"));
}

}  // namespace simclock::machine::spawning
