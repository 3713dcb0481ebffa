#include "cluster/coordinator/local_agents.h"

#include <fcntl.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <csignal>
#include <thread>

#include "base/error.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTimeToDie = 30s;

}  // namespace

LocalAgents::LocalAgents(const fs::path& results, uint32_t count) {
  // So that the workers of an agent that is killed can be waited for.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  for (HostId host = 0; host < count; ++host) {
    start(data_folder(results, host));
  }
}

fs::path LocalAgents::data_folder(const fs::path& results, HostId host) { return results / "agents" / host_name(host); }

void LocalAgents::start(const fs::path& data_folder) {
  // The socket is made here, so that it can be called before the agent has even started.
  const FileDescriptor listener = listen_on({"127.0.0.1", 0});
  addresses_.push_back({"127.0.0.1", local_port(listener)});
  // The key goes by a pipe, where no other user and no guest can read it.
  std::array<int, 2> key_pipe{};
  if (pipe2(key_pipe.data(), O_CLOEXEC) != 0) {
    throw_errno("cannot make a pipe");
  }
  const FileDescriptor key_input(key_pipe[0]);
  FileDescriptor(key_pipe[1]).write_all(as_view(key_text_));

  const std::string program = fs::read_symlink("/proc/self/exe");
  const std::string descriptor = std::to_string(listener.get());
  const std::array<const char*, 9> arguments{program.c_str(),    "agent",      "--listen-fd",
                                             descriptor.c_str(), "--data",     data_folder.c_str(),
                                             "--key-file",       "/dev/stdin", nullptr};
  const pid_t parent = getpid();
  const pid_t pid = fork();
  if (pid == 0) {
    // In a group of its own, Ctrl-C does not reach it, and so it is still there to take the last checkpoint.
    setpgid(0, 0);
    if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == parent && dup2(key_input.get(), STDIN_FILENO) >= 0 &&
        fcntl(STDIN_FILENO, F_SETFD, 0) == 0 && fcntl(listener.get(), F_SETFD, 0) == 0) {
      execv(arguments[0], const_cast<char* const*>(arguments.data()));
    }
    _exit(1);
  }
  if (pid < 0) {
    throw_errno("cannot start an agent");
  }
  setpgid(pid, pid);
  agents_.push_back({pid});
}

bool LocalAgents::reap() {
  pid_t dead = 0;
  while ((dead = waitpid(-1, nullptr, WNOHANG)) > 0) {
    if (const auto agent = std::ranges::find(agents_, dead, &Child::pid); agent != agents_.end()) {
      agent->reaped = true;
    }
  }
  return dead == 0;
}

LocalAgents::~LocalAgents() {
  for (const Child& agent : agents_) {
    if (!agent.reaped) {
      kill(agent.pid, SIGKILL);
    }
  }
  // Each process that dies kills its children, which become ours. One that is stuck in a disk must not keep us here.
  for (const WallTime deadline = WallClock::now() + kTimeToDie; reap() && WallClock::now() < deadline;) {
    std::this_thread::sleep_for(200us);
  }
}

}  // namespace simclock::cluster
