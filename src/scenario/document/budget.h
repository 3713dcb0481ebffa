#pragma once

#include <cstdint>

namespace simclock::scenario {

// Templates, aliases, counts and a graph's defaults let a small file describe a huge scenario. While a Budget lives,
// whatever its thread reads or copies is counted against one limit.
class Budget {
 public:
  Budget();
  Budget(const Budget&) = delete;
  Budget& operator=(const Budget&) = delete;
  ~Budget();

  // Throws InputError past the limit.
  static void spend(uint64_t bytes);

 private:
  uint64_t spent_ = 0;
  Budget* outer_;
};

}  // namespace simclock::scenario
