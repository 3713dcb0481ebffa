#pragma once

#include <array>
#include <cstdint>

#include "guest/machine/pricing/work.h"

namespace simclock::machine::translation {

// What translated code writes as it runs. One for each host process.
struct alignas(64) Meter {
  static constexpr int kScaleBits = 52;

  // The vDSO knows the offsets of these two.
  Work count;  // It rises, and reaches kMostPending as the budget is used up. Translations mostly keep it in r11.
  Work first_count;
  // The count is multiplied by the sampled factor, but a string's price must not be. So that is first multiplied by
  // this.
  uint64_t string_scale;
  uint64_t r10;  // The guest's, unless given back.
  uint64_t r11;
  uint64_t spare;
  uint64_t scratch;
  const void* tripwire;  // Null if what would run differently from its original must fault instead.
  uint64_t landing;
  uint32_t departure;

  [[nodiscard]] Work used() const { return count - first_count; }
};

inline Meter meter;

// How translated code reaches low memory that is displaced. One for each host process.
struct alignas(64) Redirection {
  // No slot's address is this short.
  static constexpr int kLowBits = 40;

  std::array<uint64_t, 2> added;      // To rsi and rdi, for the length of a string instruction.
  std::array<uint64_t, 256> addends;  // By an address's next eight bits. All but the first are zero.
};

inline Redirection redirection;

}  // namespace simclock::machine::translation
