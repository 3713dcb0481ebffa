#pragma once

#include "guest/machine/pricing/operation.h"

namespace simclock::machine {

// The price of a basic block, from its instructions alone. It is never 0 for a block that has any.
class BlockPrice {
 public:
  // The most instructions in a block.
  static constexpr size_t kLongest = 64;

  void add(const ZydisDecodedInstruction& instruction, const ZydisDecodedOperand* operands) {
    add(Operation::of(instruction, operands));
  }
  void add(const Operation& operation);
  [[nodiscard]] Work total() const;
  [[nodiscard]] bool is_full() const { return count_ == kLongest; }

 private:
  ReadyTimes ready_;
  uint32_t count_ = 0;
  int32_t issued_ = 0;
  int32_t longest_chain_ = 0;
  int32_t likely_misses_ = 0;
  bool has_line_on_its_way_ = false;  // To memory, since the last fence.
};

// What a `rep` string instruction adds to its block's price. Copying and filling go by whole cache lines, comparing
// and searching one element at a time.
constexpr Work price_of_copied_string(uint64_t bytes) { return static_cast<Work>(bytes / 2); }
// The last 16 MiB of a copy or a fill fit the caches, and what comes before goes at the speed of memory.
constexpr Work price_of_copied_piece(uint64_t bytes, uint64_t elements_after, uint64_t width) {
  constexpr uint64_t kCachedBytes = 16 << 20;
  return elements_after < kCachedBytes / width ? price_of_copied_string(bytes)
                                               : static_cast<Work>(bytes) * kWorkPerStreamedByte;
}
constexpr Work price_of_compared_string(uint64_t elements) { return static_cast<Work>(elements) * 2 * kWorkPerCycle; }

}  // namespace simclock::machine
