#pragma once

#include <sched.h>
#include <sys/types.h>

#include <optional>
#include <string>
#include <vector>

namespace simclock {

struct ChildProcess {
  std::vector<std::string> arguments;
  std::vector<int> descriptors;  // By the number that each is to have, or -1 for none. It gets no others.
  std::optional<cpu_set_t> cpus;
  std::string program;                                  // By default, the first argument is its path.
  std::string folder;                                   // By default, the parent's.
  std::optional<std::vector<std::string>> environment;  // Likewise.
  void (*prepare)() = nullptr;  // Runs in the child, which still shares our memory, so it may only make system calls.
  int open_program = -1;        // If given, the file to run, which may have lost its name.
};

// As execve takes them.
std::vector<char*> pointers_to(const std::vector<std::string>& words);

// The child leads a process group, so the terminal's Ctrl-C passes it by, and it can be killed with its own children.
// It is killed when the calling thread ends. Throws std::system_error.
pid_t start_child(ChildProcess child);

}  // namespace simclock
