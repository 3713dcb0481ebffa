#pragma once

#include <cstdint>

#include "scenario/profile.h"

namespace simclock::kernel {

// To bring back a process's stack, buffers, page tables and kernel objects. Samples of its instructions cannot see
// these.
inline constexpr uint64_t kMissesAfterAnotherProcess = 384;

// What a system call costs before it takes effect. Its handler charges for what depends on its arguments.
scenario::Price price_of_call(uint64_t number);

}  // namespace simclock::kernel
