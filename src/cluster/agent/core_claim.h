#pragma once

#include <vector>

#include "base/file_descriptor.h"

namespace simclock::cluster {

// Cores that no other agent on this machine uses while this object lives, whichever run or user it works for.
// Pinned workers spin, so two on one core would each wait out the other's time slice.
class CoreClaim {
 public:
  CoreClaim();

  // All that this process may use. Threads of one core come far apart.
  [[nodiscard]] const std::vector<int>& candidates() const { return candidates_; }
  [[nodiscard]] bool is_anothers(int cpu) const;

  // False if it is another's.
  [[nodiscard]] bool take(int cpu) const;
  // As many as can be had, in order.
  [[nodiscard]] std::vector<int> take_up_to(size_t wanted) const;
  void give_up(int cpu) const;

 private:
  FileDescriptor locks_;
  std::vector<int> candidates_;
};

}  // namespace simclock::cluster
