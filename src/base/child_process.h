#pragma once

#include <sched.h>
#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

namespace simclock {

struct ChildProcess {
  std::vector<std::string> arguments;  // The first is the program's path.
  std::vector<int> descriptors;        // By the number that each is to have. It gets no others.
  std::optional<cpu_set_t> cpus;
};

// The child leads a process group, so the terminal's Ctrl-C passes it by, and it can be killed with its own children.
// It is killed when the calling thread ends. Throws std::system_error.
pid_t start_child(ChildProcess child);

}  // namespace simclock
