// SPDX-License-Identifier: GPL-2.0
// An overlay leaves mappings on a file's lower copy once it is written. A mount's files must show every write.
#include <linux/backing-file.h>
#include <linux/file.h>
#include <linux/sched/mm.h>

#include "../../../../mm/internal.h"
#include "board.h"

static bool is_stale(struct vm_area_struct* area, const struct inode* file, const struct inode* lower) {
  return area && area->vm_file && file_inode(area->vm_file) == lower && file_user_inode(area->vm_file) == file;
}

static struct mm_struct* hold_stale_space(const struct inode* file, struct inode* lower, unsigned long* address) {
  struct mm_struct* space = NULL;
  struct vm_area_struct* area;

  i_mmap_lock_read(lower->i_mapping);
  vma_interval_tree_foreach(area, &lower->i_mapping->i_mmap, 0, ULONG_MAX) {
    if (is_stale(area, file, lower) && mmget_not_zero(area->vm_mm)) {
      space = area->vm_mm;
      *address = area->vm_start;
      break;
    }
  }
  i_mmap_unlock_read(lower->i_mapping);
  return space;
}

static int move_mapping(struct vm_area_struct* area, const struct path* upper) {
  struct file* copy = backing_file_open(area->vm_file, area->vm_file->f_flags, upper, current_cred());

  if (IS_ERR(copy)) {
    return PTR_ERR(copy);
  }
  // A private mapping keeps the pages that it has stored to.
  zap_page_range_single(area, area->vm_start, area->vm_end - area->vm_start, &(struct zap_details){.even_cows = false});
  unlink_file_vma(area);
  vma_set_file(area, copy);
  vma_link_file(area);
  fput(copy);
  return call_mmap(copy, area);
}

int simclock_move_mappings(const struct inode* file, struct inode* lower, const struct path* upper) {
  struct mm_struct* space;
  unsigned long address;
  int error = 0;

  while (!error && (space = hold_stale_space(file, lower, &address))) {
    mmap_write_lock(space);
    if (is_stale(vma_lookup(space, address), file, lower)) {
      error = move_mapping(vma_lookup(space, address), upper);
    }
    mmap_write_unlock(space);
    mmput(space);
  }
  return error;
}
