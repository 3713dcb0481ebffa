#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "guest/machine/decoded.h"
#include "guest/machine/layout.h"

namespace simclock::machine::translation {

// Where the running space may store. Its host process also holds other guests and the worker, so the host would let a
// wild store through. Translated code therefore looks here first. See journal/bug-wild-stores-changed-other-guests.md.
//
// It need only be right to within a store's 32-bit displacement, since nothing lies that near to a space.
class Fence {
 public:
  static constexpr int kStepBits = 31;
  // Of the load that ends a check, and faults if the address is outside.
  static constexpr uint32_t kLoadBytes = 7;

  void put_round(Slot slot, bool roams);
  [[nodiscard]] bool shuts_out(uint64_t address) const {
    return address < kUserAddressLimit && steps[address >> kStepBits] != 0;
  }
  // Where the instruction at `rip` is about to store, if that is outside.
  [[nodiscard]] std::optional<uint64_t> stray_store(const Decoded& decoded, const Registers& registers) const;

  std::array<int8_t, 1 << 16> steps;  // 0 inside, and -1 outside.

 private:
  void mark(Range range, int8_t value);

  // It lies in memory that starts as zeros.
  Range inside_;
  bool roams_;
};

}  // namespace simclock::machine::translation
