#pragma once

#include <cstdint>

#include "base/bytes.h"

// The way into the memory of any of a guest's processes, whether or not it has the turn. It may cost two switches of
// host process, so it is for /proc and the like. Both stop at the first page that cannot be reached.

namespace simclock::machine {

class AddressSpace;

Bytes read_memory_of(AddressSpace& space, uint64_t address, size_t size);
// Gives the number of bytes written.
size_t write_memory_of(AddressSpace& space, uint64_t address, Bytes bytes);

}  // namespace simclock::machine
