#pragma once

// A guest's memory in a checkpoint. Each part is a list of page runs, a Range and then its bytes, that ends with an
// empty Range. Pages that were never touched, hold only zeros or are still the file's own are left out.

#include "base/bytes.h"
#include "guest/machine/address_space.h"

namespace simclock::machine {

void save_arena(Slot slot, ByteSink& image);
void restore_arena(Slot slot, ByteSource& image);

// In the space's own process.
bool has_more_own_bytes_than(const AddressSpace& space, uint64_t limit);

// Both run in the space's own process. Shared mappings are saved with their files.
void save_private_pages(const AddressSpace& space, ByteSink& image);
void restore_mappings(const AddressSpace& space, ByteSource& image);

}  // namespace simclock::machine
