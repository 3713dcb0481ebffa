// SPDX-License-Identifier: GPL-2.0
// Linux's records of its pages take 7 MB for each 512, and most VMs never use most of their pages. So a free block of
// the largest size has only its first record, until it is first taken. The others are zeros, which the host does not
// keep.
#include <linux/memblock.h>
#include <linux/mm.h>

#include "../../../../mm/internal.h"
#include "board.h"

// A page of a free block that has its record counts -1 mappings.
bool simclock_is_fallow(struct page* block, unsigned int order) {
  return order == MAX_PAGE_ORDER && atomic_read(&block[1]._mapcount) == 0;
}

// User-mode Linux never frees the code that is only for its boot.
void __ref simclock_plough(struct page* block, int references) {
  for (struct page* page = block + 1; page < block + MAX_ORDER_NR_PAGES; ++page) {
    __init_single_page(page, page_to_pfn(page), page_zonenum(block), page_to_nid(block));
    set_page_count(page, references);
  }
}

void __init simclock_plough_used_blocks(void) {
  for (unsigned long first = 0; first + MAX_ORDER_NR_PAGES <= max_mapnr; first += MAX_ORDER_NR_PAGES) {
    if (memblock_is_region_reserved(PFN_PHYS(first), PFN_PHYS(MAX_ORDER_NR_PAGES))) {
      simclock_plough(pfn_to_page(first), 1);
    }
  }
}
