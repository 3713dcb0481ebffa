#pragma once

#include <array>
#include <cstdint>

namespace simclock::machine::translation {

// The instructions that have been seen to reach low memory, by a hash of where they are. To redirect one that need not
// be only costs time, so hashes may collide, and the record outlasts the translations. It starts as zeros.
class LowSites {
 public:
  void add(uint64_t site) { words_[index_of(site)] |= bit_of(site); }
  [[nodiscard]] bool may_contain(uint64_t site) const { return (words_[index_of(site)] & bit_of(site)) != 0; }

 private:
  static constexpr size_t kWords = 1 << 17;

  static size_t index_of(uint64_t site) { return site / 64 % kWords; }
  static uint64_t bit_of(uint64_t site) { return uint64_t{1} << site % 64; }

  std::array<uint64_t, kWords> words_;
};

}  // namespace simclock::machine::translation
