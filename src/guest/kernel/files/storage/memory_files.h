#pragma once

#include <sys/types.h>

#include <cstdint>
#include <vector>

#include "base/packet.h"

namespace simclock::kernel {

// A guest's files in the host's memory. Such a file has no name, so it lasts only while some process has it open.
// When the worker runs short of descriptors, it starts keepers: processes that do nothing but hold them.
class MemoryFiles {
 public:
  struct Handle {
    int number = -1;  // Of the descriptor, in its holder's table.
    int keeper = -1;  // None if the worker holds it.
  };

  explicit MemoryFiles(GuestId guest) : guest_(guest) {}

  Handle create(uint64_t size);
  // Good until a few more files have been used.
  [[nodiscard]] int descriptor(Handle file) const;
  // Frees those bytes, which then read as zeros.
  void clear(Handle file, uint64_t offset, uint64_t length) const;
  void remove(Handle file) const;

  // When the guest leaves a worker, and when it has come to another.
  void dismiss_keepers() const;
  void forget_keepers() { keepers_.clear(); }

 private:
  struct Keeper {
    pid_t pid = 0;
    int line = -1;
  };

  [[nodiscard]] Handle hand_over(int descriptor);

  GuestId guest_;
  std::vector<Keeper> keepers_;
};

}  // namespace simclock::kernel
