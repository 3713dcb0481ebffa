#pragma once

#include <cstdint>

namespace simclock::machine {

// An amount of computing, in eighths of a cycle of a reference core. A profile says how long a cycle takes.
using Work = int64_t;

inline constexpr Work kWorkPerCycle = 8;

}  // namespace simclock::machine
