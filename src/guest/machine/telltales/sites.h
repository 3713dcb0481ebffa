#pragma once

// For a file's code that runs in place: finds the telltales that the CPU cannot be made to trap, and puts stand-ins
// there.

#include <cstdint>
#include <vector>

#include "base/bytes.h"
#include "guest/machine/memory/region_table.h"

namespace simclock::machine {

// The offsets of those telltales' opcodes, as opposed to the same bytes inside another instruction or in data.
std::vector<size_t> find_telltale_sites(ByteView code, bool with_cpuid);

// Once for each worker, before it has any host process.
void prepare_telltale_rewriting(bool with_cpuid);

// For a region that has just been mapped or given a new protection. It does nothing unless that is a file's code.
void rewrite_telltales(const Region& region);

// Whether any such opcode starts in the first `starts` bytes, as an instruction or not.
bool may_hold_telltale(ByteView code, size_t starts);

}  // namespace simclock::machine
