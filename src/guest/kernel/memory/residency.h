#pragma once

#include "base/bytes.h"
#include "guest/machine/address_space.h"

namespace simclock::kernel {

// For mincore: a byte for each page of a range that is all mapped. Which pages the host has in memory is not for a
// guest to know, so it goes by the guest's own records. It counts the range's touched pages.
Bytes find_resident_pages(machine::AddressSpace& memory, machine::Range range);

}  // namespace simclock::kernel
