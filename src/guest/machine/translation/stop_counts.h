#pragma once

#include <algorithm>
#include <array>
#include <bitset>
#include <cstdint>

#include "base/hash.h"

namespace simclock::machine::translation {

// Where threads have used up their budgets. Many do at a return, so this is a free profile of the calls that matter.
// It starts as zeros, and outlasts the translations.
class StopCounts {
 public:
  // Both are by Module::site.
  void add(uint64_t site) {
    ++counts_[index_of(site)];
    ++total_;
  }
  // The answer holds for a whole generation, so a block that is translated again has the same shape.
  [[nodiscard]] bool is_hot(uint64_t site) const { return hot_[index_of(site)]; }

  void begin_generation(bool all_are_hot) {
    const uint64_t least = all_are_hot ? 0 : std::max<uint64_t>(2, total_ / kShareOfAHotOne);
    for (size_t index = 0; index < kSize; ++index) {
      hot_[index] = counts_[index] >= least;
    }
    counts_ = {};
    total_ = 0;
  }

 private:
  static constexpr size_t kSize = 1 << 15;
  static constexpr uint64_t kShareOfAHotOne = 4000;

  static size_t index_of(uint64_t site) { return mix64(site) % kSize; }

  std::array<uint32_t, kSize> counts_;
  uint64_t total_;
  std::bitset<kSize> hot_;
};

}  // namespace simclock::machine::translation
