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
// The first of `places` that has an executable file is preferred to the request's path.
Result<int> spawn_process(Kernel& kernel, ExecRequest request, const std::vector<std::string>& places,
                          const scenario::User& user, const scenario::Bounds& bounds);

// Step::kLoad.
void finish_exec(Thread& thread);

// For a thread in Step::kExit whose process is to end, by default with that status. While the disk holds another of its
// threads or has its asynchronous work, the process stays, with all its descriptors. If so, this thread has been
// destroyed or put to sleep.
bool is_kept_from_exit(Thread& thread, int status);
// Both need the turn of the thread's address space, and destroy the thread. Statuses are as wait gives them.
void exit_thread(Thread& thread, int status);
void exit_process(Process& process, int status);
// Ends every thread of the process but this one, and dooms those that the disk holds.
void exit_other_threads(Thread& survivor);

// As a process leaves its program, its rings' requests are dropped. Linux waits for those that the disk has if it runs
// them in threads of its own, and an exec also waits for those that its own thread has submitted.
void drop_ring_work(Process& process, int execing_tid = 0);
// For those, and for all that io_submit has started. If so, the thread has its reason to wake.
bool waits_for_async_io(Thread& thread);

// Lets a parent that waits in vfork go on.
void release_parent(Process& process);

// Power loss: every process and System V object vanishes, and nobody is told.
void destroy_all_processes(Kernel& kernel);

// What a process starts with.
std::array<rlimit, RLIM_NLIMITS> default_limits();
rusage usage_of(const CpuTime& cpu_time, const PageUse& pages, const Switches& switches, const IoCounts& io);

}  // namespace simclock::kernel
