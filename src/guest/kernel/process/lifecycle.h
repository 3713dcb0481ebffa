#pragma once

// How processes begin, change program and end.

#include <memory>
#include <string>
#include <vector>

#include "guest/kernel/core/thread.h"
#include "guest/machine/loader.h"

namespace simclock::scenario {
struct User;
}

namespace simclock::kernel {

struct ExecRequest {
  int folder = 0;  // This and `flags` are as for execveat.
  std::string path;
  int flags = 0;
  std::vector<std::string> arguments;
  std::vector<std::string> environment;
};

// Makes a child of init that runs the program, as the guest's user. Returns its pid.
Result<int> spawn_process(Kernel& kernel, ExecRequest request, const scenario::User& user,
                          const scenario::Bounds& bounds);

// On success the old program is gone, and the thread's next step is Step::kLoad.
Status begin_exec(Thread& thread, ExecRequest request);
// That step.
void finish_exec(Thread& thread);

// Both need the turn of the thread's address space, and destroy the thread. Statuses are as wait gives them.
void exit_thread(Thread& thread, int status);
void exit_process(Process& process, int status);
// Ends every thread of the process but this one.
void exit_other_threads(Thread& survivor);

// Lets a parent that waits in vfork go on.
void release_parent(Process& process);

// Power loss: every process and System V object vanishes, and nobody is told.
void destroy_all_processes(Kernel& kernel);

// What a process starts with.
std::array<rlimit, RLIM_NLIMITS> default_limits();
rusage usage_of(const CpuTime& cpu_time, const PageUse& pages, const Switches& switches, const IoCounts& io);

}  // namespace simclock::kernel
