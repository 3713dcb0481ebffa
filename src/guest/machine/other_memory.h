#pragma once

#include <cstdint>

#include "base/bytes.h"

// The way into the memory of any of a guest's processes, whether or not it has the turn. It may cost two switches of
// host process, so it is for /proc and the like. Both stop at the first page that cannot be reached.

namespace simclock::machine {

class AddressSpace;

// Linux lets a debugger read any page, and write to any that is private.
enum class Protection : uint8_t { kHeeded, kOverridden };

Bytes read_memory_of(AddressSpace& space, uint64_t address, size_t size, Protection protection = Protection::kHeeded);
// Gives the number of bytes written.
size_t write_memory_of(AddressSpace& space, uint64_t address, Bytes bytes, Protection protection = Protection::kHeeded);

}  // namespace simclock::machine
