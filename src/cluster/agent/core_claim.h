#pragma once

#include <vector>

#include "base/file_descriptor.h"

namespace simclock::cluster {

// Cores that no other agent on this machine uses while this object lives, whichever run or user it works for.
// Pinned workers spin, so two on one core would each wait out the other's time slice.
class CoreClaim {
 public:
  explicit CoreClaim(size_t wanted);

  // For workers that will be idle meanwhile. Another may have taken some by the time that they are wanted back.
  void lend(bool lent) const;

  // Empty if there were not enough.
  [[nodiscard]] const std::vector<int>& cpus() const { return cpus_; }

 private:
  FileDescriptor locks_;
  std::vector<int> cpus_;
};

}  // namespace simclock::cluster
