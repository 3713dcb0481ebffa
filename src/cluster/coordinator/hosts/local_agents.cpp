#include "cluster/coordinator/hosts/local_agents.h"

#include <fmt/format.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <thread>

#include "base/child_process.h"
#include "base/error.h"

namespace simclock::cluster {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTimeToDie = 30s;
constexpr const char* kKeyName = "simclock-local";

}  // namespace

LocalAgents::LocalAgents(const fs::path& results, uint32_t count) {
  // So that the workers of an agent that is killed can be waited for.
  prctl(PR_SET_CHILD_SUBREAPER, 1);
  for (HostId host = 0; host < count; ++host) {
    start(data_folder(results, host));
  }
}

fs::path LocalAgents::data_folder(const fs::path& results, HostId host) { return results / "agents" / host_name(host); }

std::optional<Key> LocalAgents::key_of(pid_t pid) {
  const fs::path input = fmt::format("/proc/{}/fd/0", pid);
  std::error_code gone;
  return fs::read_symlink(input, gone).native().starts_with(fmt::format("/memfd:{}", kKeyName))
             ? std::optional(Key::load(input))
             : std::nullopt;
}

void LocalAgents::start(const fs::path& data_folder) {
  // The socket is made here, so that it can be called before the agent has even started.
  const FileDescriptor listener = listen_on({"127.0.0.1", 0});
  addresses_.push_back({"127.0.0.1", local_port(listener)});
  // The key is in no folder, so only this user's commands can read it, and no guest can.
  const FileDescriptor key(memfd_create(kKeyName, MFD_CLOEXEC));
  if (!key) {
    throw_errno("cannot make a file for the key");
  }
  key.write_all(as_view(key_text_));
  // Ctrl-C does not reach it, so it is still there to take the last checkpoint.
  const pid_t pid = start_child({{fs::read_symlink("/proc/self/exe"), "agent", "--listen-fd", "3", "--data",
                                  data_folder, "--key-file", "/dev/stdin", "--local"},
                                 {key.get(), STDOUT_FILENO, STDERR_FILENO, listener.get()}});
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
