#pragma once

// A guest's memory in a checkpoint. Pages that were never touched, hold only zeros or are still the file's own are
// left out.

#include "base/bytes.h"
#include "guest/machine/address_space.h"

namespace simclock::machine {

class Family;

void save_arena(Slot slot, ByteSink& image);
void restore_arena(Slot slot, ByteSource& image);

// The rest run in the space's own process.
bool has_more_own_bytes_than(const AddressSpace& space, uint64_t limit);

// Shared mappings are saved with their files. With no family, the space is saved whole.
void save_private_pages(const AddressSpace& space, Family* family, ByteSink& image);
// The process starts with a copy of the memory of `head`, or with none if that is null.
void restore_mappings(const AddressSpace& space, const AddressSpace* head, ByteSource& image);

// Maps a region of the calling process afresh, but for the pages that have been written to.
void map_keeping_own_pages(const Region& region);
// With no own pages. It does nothing for an empty region, and throws if the file cannot be had.
void map_afresh(const Region& region);

}  // namespace simclock::machine
