#pragma once

#include <fcntl.h>

#include <cstdint>
#include <vector>

#include "guest/kernel/core/wait_queue.h"

namespace simclock::kernel {

class File;

// A process owns a classic fcntl lock. An open file owns every other kind.
struct LockOwner {
  int pid = -1;
  const File* file = nullptr;
  bool operator==(const LockOwner&) const = default;
};

struct Lock {
  static constexpr uint64_t kNoEnd = uint64_t{1} << 63;

  LockOwner owner;
  int type = F_UNLCK;
  uint64_t start = 0;
  uint64_t end = kNoEnd;
};

// The advisory locks on one file.
class LockSet {
 public:
  // The first lock of another owner that stands in the way; null if none does.
  [[nodiscard]] const Lock* conflict(const Lock& wanted) const;
  // Replaces whatever its owner held in that range.
  void set(Lock lock);
  void release(const LockOwner& owner) { set({owner}); }

  WaitQueue waiters;

 private:
  std::vector<Lock> locks_;  // By start.
};

}  // namespace simclock::kernel
