#pragma once

#include <cstdint>

namespace simclock::machine {

// An amount of computing, in eighths of a cycle of a reference core. A profile says how long a cycle takes.
using Work = int64_t;

inline constexpr Work kWorkPerCycle = 8;
// About, with the built-in profile.
inline constexpr Work kWorkOfAMillisecond = 32'000'000;
// What an instruction usually costs, where only their number matters.
inline constexpr Work kWorkOfAnInstruction = 4;
// For bytes that one core streams to memory, past its caches.
inline constexpr Work kWorkPerStreamedByte = 2;
// No correction multiplies it.
inline constexpr Work kPriceOfAPause = 64 * kWorkPerCycle;
// A correction of prices multiplies them, and they are then divided by this.
inline constexpr int32_t kNoCorrection = 1024;

}  // namespace simclock::machine
