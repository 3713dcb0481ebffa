#pragma once

#include <cstdint>
#include <vector>

#include "guest/machine/layout.h"

namespace simclock::machine {

class AddressSpace;

// Gives the host back the pages that a program has only filled with zeros, as servers do with large empty tables.
//
// No guest can tell, since a restore leaves out the same pages. Each is looked at once, some time after a count has
// found it. So a program that fills it after all has taken one more fault, and never more than that.
class BlankPages {
 public:
  // For pages that have just been counted for the first time.
  void note_new(Range pages);
  [[nodiscard]] bool is_due() const { return bytes_ >= (found_many_ ? kBytesAfterMany : kUsualBytes); }
  // In the process that has the space's pages.
  void give_back(const AddressSpace& space);

 private:
  // A buffer is often cleared just before it is filled.
  static constexpr uint64_t kUsualBytes = 8 * kMiB;
  // A table is being cleared, most likely in hundreds of guests at once.
  static constexpr uint64_t kBytesAfterMany = kMiB;

  std::vector<Range> new_runs_;
  uint64_t bytes_ = 0;
  bool found_many_ = false;
};

}  // namespace simclock::machine
