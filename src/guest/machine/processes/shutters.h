#pragma once

// Code that runs in place has no Fence. It has a host process of its own, but that shares memory with the worker and
// with other guests' processes. Such memory is therefore shut while the guest runs, and opens when we next use it.
// See journal/bugs/machine/bug-measured-stores-changed-other-guests.md.

#include <cstdint>

namespace simclock::machine::shutters {

// In a host process, before guest code runs in place.
void shut();
// For a fault of our own code. Returns whether a shutter was the cause.
bool open(uint64_t address);

}  // namespace simclock::machine::shutters
