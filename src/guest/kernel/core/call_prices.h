#pragma once

#include <cstdint>

#include "scenario/profile.h"

namespace simclock::kernel {

// What a system call costs before it takes effect. Its handler charges for what depends on its arguments.
scenario::Price price_of_call(uint64_t number);

}  // namespace simclock::kernel
