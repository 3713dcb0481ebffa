#pragma once

// Waits for the pages of mapped files that are not in the guest's cache, and for the disk to keep up with stores.

#include "guest/kernel/core/thread.h"
#include "guest/machine/layout.h"
#include "guest/machine/page_access.h"

namespace simclock::kernel {

// For an access of the thread's own, which it makes again when it wakes. False if the disk fails to read the page, or
// it has no room.
bool wait_for_page(Thread& thread, uint64_t address, bool is_store);
// After an attempt at a call that has used such pages. If the call is over, the thread waits for them before it
// returns, and at least until that instant.
void wait_for_borrowed_pages(Thread& thread, Instant held_until = Instant::min());
// Puts pages that have been fetched into the page tables, and gives the price of the faults that would.
Duration map_in(Thread& thread, machine::Range range, machine::PageAccess access);

// MADV_RANDOM and its opposites. They hold for the whole of what one mmap has mapped.
void expect_random_use(Thread& thread, machine::Range range, bool is_random);
// In the background.
void fetch_mapped_pages(Thread& thread, machine::Range range);

}  // namespace simclock::kernel
