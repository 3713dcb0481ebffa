#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace simclock::testing {

// The default epoch, counted in seconds, lies just where the worker's heap would grow. This makes the heap skip those
// addresses, so that the scan can pass dates and still see every pointer. Call it before allocating much.
void keep_heap_clear_of_dates();

// Looks for the pointers that would break a fork or a restore: from the arenas of these slots to the
// worker's heap or to another slot, and from the worker's globals into an arena. Describes each one that it finds.
std::vector<std::string> find_stray_pointers(std::span<const uint32_t> slots);

}  // namespace simclock::testing
