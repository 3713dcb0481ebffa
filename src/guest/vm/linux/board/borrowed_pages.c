// SPDX-License-Identifier: GPL-2.0
// A cached page of a program that the scenario gives never changes, so its bytes stay with the worker, for all its VMs.
// The page is the guest's like any other, but nothing is put in its frame.
#include <linux/mm.h>
#include <linux/pagemap.h>

#include "board.h"

#define MOST_FILES 16384

static const struct simclock_shared_files* const shared = (void*)SIMCLOCK_SHARED_FILES_AT;

// By handle. 0 until the worker has been asked.
static u32 first_chunks[MOST_FILES] __simclock_host;

bool simclock_borrow(struct folio* page, int handle) {
  const u64 number = handle & ~SIMCLOCK_FILE_MARKS;
  const loff_t size = i_size_read(page->mapping->host);

  if (number >= MOST_FILES || size > SIMCLOCK_LARGEST_SHARED_FILE || folio_pos(page) >= size) {
    return false;
  }
  set_page_private(&page->page, number << 32 | folio_pos(page));  // It may outlive its place in the file.
  set_bit(SIMCLOCK_PAGE_IS_BORROWED, &page->flags);
  return true;
}

static bool is_borrowed(const struct page* page) { return test_bit(SIMCLOCK_PAGE_IS_BORROWED, &page->flags); }

static const void* shared_bytes_of(const struct page* page) {
  const u32 number = upper_32_bits(page_private(page)), offset = lower_32_bits(page_private(page));

  if (first_chunks[number] == 0 || !shared->is_filled[first_chunks[number] + offset / SIMCLOCK_CHUNK_BYTES]) {
    first_chunks[number] = simclock_ask(SIMCLOCK_FILE_SHARE, offset, &number, sizeof(number))->reply.time;
  }
  return shared->chunks[first_chunks[number]] + offset;
}

const void* simclock_bytes_of(const struct page* page) {
  return is_borrowed(page) ? shared_bytes_of(page) : page_address(page);
}

// For page_address(). Linux may keep that while it sleeps, and be restored meanwhile by a worker that has other files
// in those chunks. So the page gets its own bytes, and is borrowed no more.
void* simclock_borrowed_bytes(const struct page* page) {
  void* frame = __va(page_to_phys(page));

  copy_page(frame, shared_bytes_of(page));
  clear_bit(SIMCLOCK_PAGE_IS_BORROWED, (unsigned long*)&page->flags);
  return frame;
}

unsigned long simclock_shared_page_of(const struct page* page) {
  return is_borrowed(page) ? (shared_bytes_of(page) - (void*)shared->chunks) / PAGE_SIZE : 0;
}

void simclock_fill_frames(struct page* first, size_t offset, size_t bytes) {
  for (struct page* page = first + offset / PAGE_SIZE; page < first + DIV_ROUND_UP(offset + bytes, PAGE_SIZE); ++page) {
    if (is_borrowed(page)) {
      simclock_borrowed_bytes(page);
    }
  }
}
