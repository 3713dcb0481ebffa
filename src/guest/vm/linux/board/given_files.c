// SPDX-License-Identifier: GPL-2.0
// Files that the scenario gives lie under an overlay, and must yet behave as if they were on ext4 and its disk.
#include <linux/bio.h>
#include <linux/magic.h>
#include <linux/pagemap.h>

#include "../../../../fs/ext4/ext4.h"
#include "board.h"

struct super_block* simclock_keeper_of(struct super_block* mounted) {
  return mounted->s_magic == OVERLAYFS_SUPER_MAGIC ? simclock_file_system : mounted;
}

void simclock_note_replacement(struct inode* by) {
  if (by->i_sb->s_magic == EXT4_SUPER_MAGIC && S_ISREG(by->i_mode)) {
    ext4_alloc_da_blocks(by);
  }
}

// The worker has the bytes, so any of the disk's will do.
int simclock_wait_for_read(int handle, size_t bytes) {
  struct page* nowhere = alloc_page(GFP_NOFS | __GFP_NOFAIL);
  size_t pages = (handle & SIMCLOCK_FILE_IS_ON_DISK) ? DIV_ROUND_UP(bytes, PAGE_SIZE) : 0;
  int error = 0;

  while (pages > 0 && !error && !is_global_init(current)) {
    struct bio* request = bio_alloc(simclock_file_system->s_bdev, bio_max_segs(pages), REQ_OP_READ, GFP_NOFS);

    for (; pages > 0 && request->bi_vcnt < BIO_MAX_VECS; --pages) {
      __bio_add_page(request, nowhere, PAGE_SIZE, 0);
    }
    error = submit_bio_wait(request);
    bio_put(request);
  }
  __free_page(nowhere);
  return error;
}

// A direct read has waited already.
int simclock_wait_if_cold(const struct file* file, int handle, size_t bytes) {
  return (handle & SIMCLOCK_FILE_BEGINS_COLD) && !(file->f_flags & O_DIRECT) ? simclock_wait_for_read(handle, bytes)
                                                                             : 0;
}
