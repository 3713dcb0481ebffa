#pragma once

#include <sys/sem.h>

#include <list>
#include <map>
#include <optional>
#include <vector>

#include "guest/kernel/core/syscall.h"

namespace simclock::kernel {

class Kernel;

// A set of System V semaphores.
class SemaphoreSet {
 public:
  static constexpr int kMaxValue = 32767;

  struct Semaphore {
    int value = 0;
    int last_pid = 0;
  };
  using Operations = std::vector<sembuf>;

  SemaphoreSet(Kernel& kernel, size_t count) : semaphores_(count), kernel_(kernel) {}

  [[nodiscard]] const std::vector<Semaphore>& semaphores() const { return semaphores_; }

  // Does all of the operations or none. Returns the one that must wait, or null if they are done.
  Result<const sembuf*> try_operations(const Operations& operations, int pid);
  void set_value(size_t index, int value, int pid);
  // Takes back what the process did with SEM_UNDO.
  void undo(int pid);

  // As on Linux, whoever changes the set carries out the sleepers' operations, so none misses a passing value.
  void add_sleeper(const Thread& thread, Operations operations, const sembuf& blocker);
  void remove_sleeper(const Thread& thread);
  void serve_sleepers();
  void fail_sleepers(Errno error);
  [[nodiscard]] int count_sleepers(size_t index, bool for_zero) const;
  // How a sleeper's call was ended for it, if it was.
  static std::optional<Status> outcome(const Thread& thread);

  ipc_perm& permissions() { return status.sem_perm; }

  semid_ds status{};

 private:
  struct Sleeper {
    int tid;
    Operations operations;
    sembuf blocker;
  };
  // Returns whether the sleeper is done with.
  bool serve(Sleeper& sleeper);

  std::vector<Semaphore> semaphores_;
  std::map<std::pair<int, size_t>, int> adjustments_;  // By pid and semaphore.
  std::list<Sleeper> sleepers_;
  Kernel& kernel_;
};

void add_semaphore_syscalls(SyscallTable& table);

}  // namespace simclock::kernel
