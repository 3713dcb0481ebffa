#pragma once

// RLIMIT_AS and RLIMIT_DATA.

#include "guest/kernel/core/process.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {

// Linux maps a stack only as far as it has grown, where ours is there up to its limit.
machine::Range part_that_linux_maps(const machine::AddressSpace& memory, const machine::Region& region);

// For VmData: what is private and writable, and no stack.
uint64_t data_bytes(const Process& process, machine::Range range = machine::kAllAddresses);

// For that many more bytes of such a region, in place of whatever is in `replaced`.
bool may_grow(const Process& process, uint64_t bytes, const machine::Region& like, machine::Range replaced = {});
bool may_make_writable(const Process& process, machine::Range range);

}  // namespace simclock::kernel
