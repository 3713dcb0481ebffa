#pragma once

// The host's side of guest memory, in the calling process. The host's own limits must never reach a guest as an
// error, so where one is hit these end the worker with a message.

#include <cstdint>

#include "base/bytes.h"
#include "base/result.h"
#include "guest/machine/layout.h"
#include "guest/machine/memory/region_table.h"

namespace simclock::machine {

// Ends this process, naming what it was doing and errno.
[[noreturn]] void fail_on_host(const char* doing);

namespace host_memory {

// Whether this process has anything at the addresses of the slots, or those that guests may roam to.
bool is_in_guests_way();
// Checks that the slots are free, and makes the file that holds the arenas and the vDSO.
void prepare();

// For the worker's own use, and for good.
void* allocate(size_t size, int flags);

void map_arena(Slot slot);
// For a host process, which inherits them all.
void unmap_other_packed_arenas(Slot slot);
// Only a wish. It takes in what else lies on those pages.
void use_huge_pages(Range range);
// Unmaps it and frees its pages.
void drop_arena(Slot slot);
// The first run of pages that hold anything in this part of an arena. Empty if there is none.
Range first_used_arena_pages(Range range);

// Whether this process holds a space of Reach::kAnywhere. If not, other guests may lie round the running one's slot and
// yard, so the next four go no further.
inline bool is_alone = false;

// Fails only if the region's file does.
Status map(const Region& region);
void unmap(Range range);
void protect(Range range, int protection);
void discard(Range range);
void move(Range from, uint64_t to);

// The opposite of host_address, for the address of a fault.
uint64_t guests_address(uint64_t address);

// How many mappings this process has, and may have.
size_t count_mappings();
size_t mapping_limit();
bool has_room_for_mappings(size_t more);

// For a SIGBUS. Past the end of a file it is the guest's own; anywhere else the host's disk has failed it.
void check_bus_error(const Region* region, uint64_t address);

// Leaves everything of every guest out of the next fork, but for what `include_in_fork` then names.
void exclude_guests_from_fork();
void include_in_fork(Range range);

}  // namespace host_memory
}  // namespace simclock::machine
