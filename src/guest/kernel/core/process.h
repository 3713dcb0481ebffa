#pragma once

#include <sys/resource.h>

#include <array>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace simclock::machine {
class AddressSpace;
}

namespace simclock::kernel {

class DescriptorTable;
class Thread;
struct PathContext;

struct Credentials {
  uint32_t uid = 1000, effective_uid = 1000, saved_uid = 1000;
  uint32_t gid = 1000, effective_gid = 1000, saved_gid = 1000;
  std::vector<uint32_t> groups;
};

class Process {
 public:
  int pid = 0;
  int parent_pid = 0;
  int group = 0;
  int session = 0;
  std::string name;  // As in /proc/self/comm.
  std::string executable_path;
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
  Credentials credentials;
  std::array<rlimit, RLIM_NLIMITS> limits{};
  Instant started;
  Duration cpu_time{};

  // All null once it has exited.
  std::shared_ptr<machine::AddressSpace> memory;
  std::shared_ptr<DescriptorTable> descriptors;
  std::shared_ptr<PathContext> paths;

  // In order of creation.
  [[nodiscard]] std::vector<Thread*> threads() const;
};

class ProcessTable {
 public:
  // Null if there is none.
  Process* find(int pid);
  // In order of pid.
  std::vector<Process*> all();
  // A signal from the kernel, such as SIGIO. As for kill(2), a negative target is a process group.
  void send_signal(int target, int signal);
};

}  // namespace simclock::kernel
