#pragma once

// What the calling thread has used of the host. None of it repeats.

#include <cstdint>

#include "base/time.h"

namespace simclock::machine {

Duration host_cpu_time();
uint64_t host_page_faults();

}  // namespace simclock::machine
