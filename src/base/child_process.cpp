#include "base/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>

#include "base/error.h"

namespace simclock {
namespace {

// The parent has threads, so only plain system calls are safe between vfork and exec.
[[noreturn]] void become(ChildProcess& child, pid_t parent, char* const* arguments, const std::string& complaint) {
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != parent) {
    _exit(1);
  }
  if (child.cpus) {
    sched_setaffinity(0, sizeof *child.cpus, &*child.cpus);
  }
  // All are first moved out of the way, since one may stand where another is to go.
  const int count = static_cast<int>(child.descriptors.size());
  for (int& descriptor : child.descriptors) {
    descriptor = fcntl(descriptor, F_DUPFD_CLOEXEC, count);
  }
  for (int number = 0; number < count; ++number) {
    dup2(child.descriptors[number], number);
  }
  close_range(count, ~0U, 0);
  const sigset_t none{};
  sigprocmask(SIG_SETMASK, &none, nullptr);
  execv(arguments[0], arguments);
  _exit(write(STDERR_FILENO, complaint.data(), complaint.size()) > 0 ? 127 : 126);
}

// A function of its own, so that vfork can clobber nothing that is used later.
[[gnu::noinline]] pid_t fork_into(ChildProcess& child, char* const* arguments, const std::string& complaint) {
  const pid_t parent = getpid();
  const pid_t pid = vfork();
  if (pid == 0) {
    become(child, parent, arguments, complaint);
  }
  return pid;
}

}  // namespace

pid_t start_child(ChildProcess child) {
  std::vector<char*> arguments(child.arguments.size() + 1);
  std::ranges::transform(child.arguments, arguments.begin(), [](std::string& word) { return word.data(); });
  const std::string complaint = "cannot start " + child.arguments.front();
  const pid_t pid = fork_into(child, arguments.data(), complaint);
  if (pid < 0) {
    throw_errno(complaint);
  }
  return pid;
}

}  // namespace simclock
