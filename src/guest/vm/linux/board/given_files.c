// SPDX-License-Identifier: GPL-2.0
// Files that the scenario gives lie under an overlay, and must yet behave as if they were on ext4 and its disk.
#include <linux/bio.h>
#include <linux/magic.h>
#include <linux/pagemap.h>
#include <linux/uio.h>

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

// The worker has the bytes, so any of the disk's will do. Gives the last of the requests, yet to be submitted.
static struct bio* ask_disk_for(size_t bytes) {
  static struct page* nowhere;
  struct bio* last = NULL;

  if (!nowhere) {
    nowhere = alloc_page(GFP_NOFS | __GFP_NOFAIL);
  }
  for (size_t pages = DIV_ROUND_UP(bytes, PAGE_SIZE); pages > 0; --pages) {
    if (!last || last->bi_vcnt == BIO_MAX_VECS) {
      last = blk_next_bio(last, simclock_file_system->s_bdev, bio_max_segs(pages), REQ_OP_READ, GFP_NOFS);
    }
    __bio_add_page(last, nowhere, PAGE_SIZE, 0);
  }
  return last;
}

static bool meets_disk(int handle) { return (handle & SIMCLOCK_FILE_IS_ON_DISK) && !is_global_init(current); }

static int wait_for(struct bio* request) {
  const int error = submit_bio_wait(request);

  bio_put(request);
  return error;
}

static void end_direct_read(struct bio* request) {
  struct kiocb* call = request->bi_private;

  call->ki_complete(call, blk_status_to_errno(request->bi_status) ?: (long)call->private);
  bio_put(request);
}

// Given 0, its caller copies the bytes through the cache.
ssize_t simclock_read_directly(struct kiocb* call, struct iov_iter* to, int handle) {
  ssize_t bytes = clamp_t(loff_t, i_size_read(file_inode(call->ki_filp)) - call->ki_pos, 0, iov_iter_count(to));
  struct bio* request;

  if (bytes > 0 && !IS_ALIGNED(call->ki_pos | iov_iter_alignment(to), SECTOR_SIZE)) {
    return -EINVAL;
  }
  if (bytes == 0 || !meets_disk(handle)) {
    return 0;
  }
  if (is_sync_kiocb(call)) {
    return wait_for(ask_disk_for(bytes));
  }
  call->ki_flags &= ~IOCB_NOWAIT;  // The worker answers at once.
  bytes = filemap_read(call, to, 0);
  if (bytes <= 0) {
    return bytes;
  }
  call->private = (void*)bytes;
  request = ask_disk_for(bytes);
  request->bi_private = call;
  request->bi_end_io = end_direct_read;
  submit_bio(request);
  return -EIOCBQUEUED;
}

// A direct read makes its own request.
int simclock_wait_if_cold(const struct file* file, int handle, size_t bytes) {
  const bool is_cold = meets_disk(handle) && (handle & SIMCLOCK_FILE_BEGINS_COLD) && !(file->f_flags & O_DIRECT);

  return is_cold ? wait_for(ask_disk_for(bytes)) : 0;
}
