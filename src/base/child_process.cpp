#include "base/child_process.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <csignal>

#include "base/error.h"

namespace simclock {
namespace {

// What the child needs, made while allocating is still safe.
struct Launch {
  ChildProcess child;
  pid_t parent = getpid();
  std::vector<char*> arguments = pointers_to(child.arguments);
  std::vector<char*> environment = child.environment ? pointers_to(*child.environment) : std::vector<char*>{};
  std::string program = child.program.empty() ? child.arguments.front() : child.program;
  std::string complaint = "cannot start " + program;
  volatile int error = 0;  // Why the child could not have its descriptors, and so has nowhere to say it.
};

void check_in_child(int result, Launch& launch) {
  if (result < 0) {
    launch.error = errno;
    _exit(1);
  }
}

// The parent has threads, so only plain system calls are safe between vfork and exec.
[[noreturn]] void become(Launch& launch) {
  ChildProcess& child = launch.child;
  setpgid(0, 0);
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  if (getppid() != launch.parent) {
    _exit(1);
  }
  if (child.cpus) {
    sched_setaffinity(0, sizeof *child.cpus, &*child.cpus);
  }
  if (child.prepare != nullptr) {
    child.prepare();
  }
  // All are first moved out of the way, since one may stand where another is to go.
  const int count = static_cast<int>(child.descriptors.size());
  for (int& descriptor : child.descriptors) {
    if (descriptor >= 0) {
      check_in_child(descriptor = fcntl(descriptor, F_DUPFD_CLOEXEC, count), launch);
    }
  }
  if (child.open_program >= 0) {
    check_in_child(child.open_program = fcntl(child.open_program, F_DUPFD_CLOEXEC, count), launch);
  }
  for (int number = 0; number < count; ++number) {
    if (child.descriptors[number] >= 0) {
      check_in_child(dup2(child.descriptors[number], number), launch);
    } else {
      close(number);
    }
  }
  close_range(count, ~0U, CLOSE_RANGE_CLOEXEC);
  const sigset_t none{};
  sigprocmask(SIG_SETMASK, &none, nullptr);
  if (child.folder.empty() || chdir(child.folder.c_str()) == 0) {
    char** const environment = child.environment ? launch.environment.data() : environ;
    child.open_program >= 0 ? fexecve(child.open_program, launch.arguments.data(), environment)
                            : execve(launch.program.c_str(), launch.arguments.data(), environment);
  }
  _exit(write(STDERR_FILENO, launch.complaint.data(), launch.complaint.size()) > 0 ? 127 : 126);
}

// A function of its own, so that vfork can clobber nothing that is used later. Forking would copy a worker's mappings.
[[gnu::noinline]] pid_t fork_into(Launch& launch) {
  const pid_t pid = vfork();
  if (pid == 0) {
    become(launch);
  }
  return pid;
}

}  // namespace

std::vector<char*> pointers_to(const std::vector<std::string>& words) {
  std::vector<char*> pointers(words.size() + 1);
  std::ranges::transform(words, pointers.begin(),
                         [](const std::string& word) { return const_cast<char*>(word.c_str()); });
  return pointers;
}

pid_t start_child(ChildProcess child) {
  Launch launch{std::move(child)};
  const pid_t pid = fork_into(launch);
  if (pid < 0) {
    throw_errno(launch.complaint);
  }
  if (launch.error != 0) {
    waitpid(pid, nullptr, 0);
    errno = launch.error;
    throw_errno(launch.complaint);
  }
  return pid;
}

}  // namespace simclock
