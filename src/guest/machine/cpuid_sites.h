#pragma once

// For hosts where `cpuid` cannot be made to fault: finds the instruction in code, and puts one there that does.

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "guest/machine/region_table.h"

namespace simclock::machine {

// The offsets of the `cpuid` instructions, as opposed to the same two bytes inside another instruction or in data.
std::vector<size_t> find_cpuid_sites(ByteView code);

void enable_cpuid_rewriting();
// For a region that has just been mapped or made executable. Does nothing unless rewriting is enabled.
void rewrite_cpuid_sites(const Region& region);

}  // namespace simclock::machine
