#pragma once

#include <array>
#include <cstdint>

#include "guest/machine/pricing/work.h"

namespace simclock::machine::translation {

// The count of a run's work, in the form that is cheapest for translated code to test. It rises, and its top bit comes
// on as the budget is used up. Its low bits hold a constant, so that shifting it by itself leaves just enough of its
// top to choose between two tables: one that leads on, and one just above that leads out.
struct Gauge {
  static constexpr int kWorkBit = 6;  // The vDSO knows this.
  static constexpr int kShift = 33;
  static constexpr uint64_t kUsedUp = uint64_t{1} << 63;
  // Within this, either way, the top 16 bits have one of two values.
  static constexpr Work kLargestBudget = Work{1} << 41;

  static constexpr uint64_t step(Work work) { return static_cast<uint64_t>(work) << kWorkBit; }
  static constexpr uint64_t with_budget(Work budget) { return kUsedUp + kShift - step(budget); }
};

// What translated code writes as it runs. One for each host process.
struct alignas(64) Meter {
  // The vDSO knows the offsets of these two.
  uint64_t gauge;  // Translations mostly keep it in r11.
  uint64_t first_gauge;
  uint64_t r10;  // The guest's, unless given back.
  uint64_t r11;
  uint64_t r14;  // While that holds the gauge.
  uint64_t spare;
  uint64_t return_address;  // Of an indirect call.
  uint64_t scratch;
  uint64_t landing;
  uint64_t string_scale;  // Multiplies the price of a string's length.
  uint32_t departure;
  uint32_t missed_call;  // The end of the call whose callee has not been found.
  // Of the last x87 instruction, if there has been one since the last departure.
  uint32_t x87_module = kNoX87Site;
  int32_t x87_offset;
  uint64_t pauses;
  uint32_t last_branch;                       // The translation of the last return or indirect branch, or 0.
  uint16_t left_frame;                        // The Frame of the last inlined return that could not go straight on.
  std::array<uint64_t, 2> added_to_pointers;  // To rsi and rdi, by a redirected string.
  std::array<uint64_t, 3> lent_to_check;
  alignas(64) std::array<uint64_t, 8> indices;  // Of a gather or a scatter that is being checked.

  static constexpr uint32_t kNoX87Site = 1 << 16, kClearedX87Site = 1 << 17;

  static constexpr int kScaleBits = 20;
  // A string with twice as many elements or more is run in pieces of this many.
  static constexpr int kPieceBits = 16;
  // A copy or fill of so many bytes is one piece at least, so that its addresses are seen.
  static constexpr int kStreamedBits = 12;

  [[nodiscard]] Work used() const { return static_cast<Work>(gauge - first_gauge) >> Gauge::kWorkBit; }
  [[nodiscard]] bool is_used_up(Work grace = 0) const { return gauge >= Gauge::kUsedUp + Gauge::step(grace); }
  void add(Work work) { gauge += Gauge::step(work); }
};

inline Meter meter;

}  // namespace simclock::machine::translation
