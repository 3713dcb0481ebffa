// SPDX-License-Identifier: GPL-2.0
// Spares a checkpoint the reading of the page cache, which in time takes all of a VM's memory. A page of a file that
// nobody maps or holds can only be changed, mapped or taken out of the cache under its lock.
#include <linux/bitmap.h>
#include <linux/mm.h>
#include <linux/pagemap.h>
#include <linux/sizes.h>

#include "board.h"

#define MOST_PAGES (256UL * SZ_1G / PAGE_SIZE)  // Further ones are always read.

// Those that were at rest at the last checkpoint, and have not been locked since.
static DECLARE_BITMAP(resting, MOST_PAGES) __simclock_host;

void simclock_note_unlocking(struct folio* page) {
  // A store would make the host keep the bitmap's page.
  if (folio_pfn(page) < MOST_PAGES && test_bit(folio_pfn(page), resting)) {
    __clear_bit(folio_pfn(page), resting);
  }
}

// File systems change a block device's pages through their buffers, with no lock. So is a borrowed page's frame filled.
static bool is_at_rest(struct page* page) {
  struct folio* folio = (struct folio*)page;

  return !PageCompound(page) && folio_test_lru(folio) && !folio_test_swapbacked(folio) && !folio_test_anon(folio) &&
         !folio_test_locked(folio) && !test_bit(SIMCLOCK_PAGE_IS_BORROWED, &page->flags) && !folio_mapped(folio) &&
         folio_ref_count(folio) == 1 + folio_test_private(folio) && folio->mapping &&
         S_ISREG(folio->mapping->host->i_mode);
}

static struct simclock_buffer runs[256] __simclock_host;
static size_t run_count __simclock_host;

static void tell_runs(void) {
  simclock_tell(SIMCLOCK_UNCHANGED, 0, runs, run_count * sizeof(*runs));
  run_count = 0;
}

static void add_to_runs(u64 address) {
  if (run_count > 0 && runs[run_count - 1].address + runs[run_count - 1].bytes == address) {
    runs[run_count - 1].bytes += PAGE_SIZE;
    return;
  }
  if (run_count == ARRAY_SIZE(runs)) {
    tell_runs();
  }
  runs[run_count++] = (struct simclock_buffer){address, PAGE_SIZE};
}

void simclock_tell_unchanged_pages(void) {
  for (unsigned long number = 0; number < min(max_mapnr, MOST_PAGES); ++number) {
    struct page* page = pfn_to_page(number);

    if (number % MAX_ORDER_NR_PAGES == 0 && PageBuddy(page) && page_private(page) == MAX_PAGE_ORDER) {
      number += MAX_ORDER_NR_PAGES - 1;  // It may be fallow, and a look at its records would take memory.
    } else if (!is_at_rest(page)) {
      simclock_note_unlocking((struct folio*)page);
    } else if (__test_and_set_bit(number, resting)) {
      add_to_runs(PFN_PHYS(number));
    }
  }
  tell_runs();
}
