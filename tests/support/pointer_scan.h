#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

namespace simclock::testing {

// The worker's heap would grow just where many plain numbers lie: the default epoch in seconds, 1.9 s in nanoseconds,
// and the work of 50 ms. This moves it far off, so that the scan can pass those and still see every pointer. Call it
// before allocating much.
void keep_heap_clear_of_numbers();

// Looks for the pointers that would break a fork or a restore: from the arenas of these slots to the
// worker's heap or to another slot, and from the worker's globals into an arena. Describes each one that it finds.
std::vector<std::string> find_stray_pointers(std::span<const uint32_t> slots);

}  // namespace simclock::testing
