#pragma once

#include <bitset>

#include "guest/machine/layout.h"

namespace simclock::machine {

// Moves packed arenas onto huge pages, many at a time. Each request makes the host wait for all of its cores, in turn
// with every other worker's, and a worker's guests tend to grow together.
class HugeArenas {
 public:
  void add(Slot slot);
  // For restored guests. Workers keep in step, so they lose least if all move theirs at once.
  void hurry() { grants_left_ = 1; }

  void on_grant() {
    if (grants_left_ > 0 && --grants_left_ == 0) [[unlikely]] {
      move_wanted();
    }
  }

 private:
  void move_wanted();

  std::bitset<kPackedArenas.size() / kHugePageSize> wanted_;
  uint32_t grants_left_ = 0;
};

}  // namespace simclock::machine
