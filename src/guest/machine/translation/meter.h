#pragma once

#include <array>
#include <cstdint>

#include "guest/machine/pricing/work.h"

namespace simclock::machine::translation {

// What translated code writes as it runs. One for each host process.
struct alignas(64) Meter {
  // The vDSO knows the offsets of these two.
  Work count;  // It rises, and reaches kMostPending as the budget is used up. Translations mostly keep it in r11.
  Work first_count;
  // The count at the last lookup that was no stopping point, since the code that it leads to cannot tell.
  Work count_at_free_lookup;
  uint64_t r10;  // The guest's, unless given back.
  uint64_t r11;
  uint64_t spare;
  uint64_t return_address;  // Of an indirect call.
  uint64_t scratch;
  uint64_t landing;
  uint64_t string_scale;  // Multiplies the price of a string's length.
  uint32_t departure;
  // Of the last x87 instruction, if there has been one since the last departure.
  uint32_t x87_module = kNoX87Site;
  int32_t x87_offset;
  uint64_t pauses;
  std::array<uint64_t, 2> added_to_pointers;  // To rsi and rdi, by a redirected string.

  static constexpr uint32_t kNoX87Site = 1 << 16, kClearedX87Site = 1 << 17;

  static constexpr int kScaleBits = 20;
  // A string with twice as many elements or more is run in pieces of this many.
  static constexpr int kPieceBits = 16;
  // A copy or fill of so many bytes is one piece at least, so that its addresses are seen.
  static constexpr int kStreamedBits = 12;

  [[nodiscard]] Work used() const { return count - first_count; }
};

inline Meter meter;

}  // namespace simclock::machine::translation
