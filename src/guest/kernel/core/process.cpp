#include "guest/kernel/core/process.h"

#include "guest/kernel/core/thread.h"
#include "guest/kernel/time/process_timers.h"

namespace simclock::kernel {

Process::Process(Kernel& kernel, int id) : pid(id), started(kernel.now()), kernel_(kernel) {}

Process::~Process() = default;

char Process::state_letter() const {
  if (zombie()) {
    return pid == kInitPid ? 'S' : 'Z';
  }
  return threads_.front()->tid() == pid ? threads_.front()->state_letter() : stopped ? 'T' : 'Z';
}

std::vector<int> Process::tids_in_proc() const {
  std::vector<int> tids{pid};
  for (const Thread* thread : threads_) {
    if (thread->tid() != pid) {
      tids.push_back(thread->tid());
    }
  }
  return tids;
}

Switches Process::switches() const {
  Switches all = switches_of_ended_threads;
  for (const Thread* thread : threads_) {
    all += thread->switches();
  }
  return all;
}

}  // namespace simclock::kernel
