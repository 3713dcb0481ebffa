#pragma once

// The host's disk may change any byte, so whatever is read from it for a guest is checked against a sum that is kept
// in memory.

#include <array>
#include <cstdint>
#include <map>
#include <optional>

#include "base/block_sum.h"

namespace simclock::kernel {

using SummedBlock = std::array<uint8_t, kSummedBytes>;

// A file whose blocks have sums.
class SummedFile {
 public:
  // False unless all the blocks that the bytes lie in are sound.
  [[nodiscard]] bool read_checked(uint64_t offset, MutableByteView bytes) const;

 protected:
  ~SummedFile() = default;

 private:
  [[nodiscard]] virtual uint64_t sum_of(uint64_t block) const = 0;
  virtual void read_unchecked(uint64_t offset, MutableByteView bytes) const = 0;

  [[nodiscard]] bool read_blocks(uint64_t first, MutableByteView bytes) const;
  [[nodiscard]] bool read_within_block(uint64_t offset, MutableByteView bytes) const;
};

// Sums by block number, most of which may be 0.
class BlockSums {
 public:
  [[nodiscard]] uint64_t at(uint64_t block) const;
  // Gives the sum that it had.
  uint64_t set(uint64_t block, uint64_t sum);
  // The first from `block` on that is not 0.
  [[nodiscard]] std::optional<uint64_t> next_used(uint64_t block) const;

 private:
  static constexpr uint64_t kGroup = 32;
  std::map<uint64_t, std::array<uint64_t, kGroup>> groups_;
};

}  // namespace simclock::kernel
