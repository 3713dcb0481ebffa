// SPDX-License-Identifier: GPL-2.0
// Files that the scenario gives lie under an overlay, and must yet behave as if they were on ext4 and its disk.
#include <linux/bio.h>
#include <linux/hash.h>
#include <linux/magic.h>
#include <linux/pagemap.h>
#include <linux/uio.h>

#include "../../../../fs/ext4/ext4.h"
#include "board.h"

struct super_block* simclock_keeper_of(struct super_block* mounted) {
  return mounted->s_magic == OVERLAYFS_SUPER_MAGIC ? simclock_disks[0].file_system : mounted;
}

void simclock_note_replacement(struct inode* by) {
  if (by->i_sb->s_magic == EXT4_SUPER_MAGIC && S_ISREG(by->i_mode)) {
    ext4_alloc_da_blocks(by);
  }
}

// A copy may have been made for an open or a rename alone, and a new image must know whether it was written. The worker
// keeps that record, since one in the journal would cost a commit, and could be saved without the bytes.
// ext4 has no use for i_private.
void simclock_watch_copy(struct inode* copy) { copy->i_private = copy; }

void simclock_note_saved_bytes(struct inode* file) {
  if (file->i_sb->s_magic == EXT4_SUPER_MAGIC && file->i_private) {
    file->i_private = NULL;
    simclock_ask(SIMCLOCK_FILE_WRITTEN, (u64)file->i_generation << 32 | file->i_ino, NULL, 0);
  }
}

// The worker has the bytes, so any of the disk's will do, if they are in sequence just when the file's are.
// Gives the last of the requests, yet to be submitted.
static struct bio* ask_disk_for(int handle, loff_t offset, size_t bytes) {
  static struct page* nowhere;
  struct block_device* const disk = simclock_disks[0].file_system->s_bdev;
  const sector_t reach = round_down(bdev_nr_sectors(disk) / 2, PAGE_SECTORS);
  sector_t sector = ((u64)hash_32(handle & ~SIMCLOCK_FILE_MARKS, 32) + (offset >> PAGE_SHIFT)) * PAGE_SECTORS;
  struct bio* last = NULL;

  if (!nowhere) {
    nowhere = alloc_page(GFP_NOFS | __GFP_NOFAIL);
  }
  for (size_t pages = DIV_ROUND_UP(bytes, PAGE_SIZE); pages > 0; --pages) {
    if (!last || last->bi_vcnt == BIO_MAX_VECS) {
      last = blk_next_bio(last, disk, bio_max_segs(pages), REQ_OP_READ, GFP_NOFS);
      last->bi_iter.bi_sector = sector % reach;
    }
    __bio_add_page(last, nowhere, PAGE_SIZE, 0);
    sector += PAGE_SECTORS;
  }
  return last;
}

bool simclock_meets_disk(int handle) { return (handle & SIMCLOCK_FILE_IS_ON_DISK) && !is_global_init(current); }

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
  if (bytes == 0 || !simclock_meets_disk(handle)) {
    return 0;
  }
  if (is_sync_kiocb(call)) {
    return wait_for(ask_disk_for(handle, call->ki_pos, bytes));
  }
  call->ki_flags &= ~IOCB_NOWAIT;  // The worker answers at once.
  bytes = filemap_read(call, to, 0);
  if (bytes <= 0) {
    return bytes;
  }
  call->private = (void*)bytes;
  request = ask_disk_for(handle, call->ki_pos - bytes, bytes);
  request->bi_private = call;
  request->bi_end_io = end_direct_read;
  submit_bio(request);
  return -EIOCBQUEUED;
}

static bool is_all_cold;

void simclock_make_all_cold(void) { is_all_cold = true; }

// A page that begins warm comes in no time only once. Gives how many of these have had their turn.
static u64 spend_warmth(int handle, pgoff_t first, u64 count) {
  const struct simclock_file_pages pages = {.handle = handle, .first = first, .count = count};

  if (is_all_cold || (handle & SIMCLOCK_FILE_BEGINS_COLD)) {
    return count;
  }
  return simclock_ask(SIMCLOCK_FILE_SPEND_WARMTH, 0, &pages, sizeof(pages))->reply.time;
}

// As in generic_fadvise, a page that is named in part stays, unless it is the file's last.
void simclock_make_cold(struct file* file, int handle, loff_t offset, loff_t bytes) {
  const u64 size = i_size_read(file_inode(file));
  const u64 first = DIV_ROUND_UP((u64)offset, PAGE_SIZE);
  const u64 end_byte = (u64)offset + bytes;
  const u64 end = bytes == 0 || end_byte >= size ? DIV_ROUND_UP(size, PAGE_SIZE) : end_byte / PAGE_SIZE;

  if (simclock_meets_disk(handle) && first < end) {
    spend_warmth(handle, first, end - first);
  }
}

// As in a process guest, it takes no disk time to start a program, or to map a library.
static bool is_loading(const struct file* file, int handle, pgoff_t end) {
  enum { PAGES_READ_FOR_A_HEADER = 4 };
  const bool is_read = current->thread.arch.file_being_read == file && !current->in_execve;

  return ((handle & SIMCLOCK_FILE_MAPS_FREELY) && !is_read) ||
         ((handle & SIMCLOCK_FILE_IS_PROGRAM) && end <= PAGES_READ_FOR_A_HEADER);
}

// A direct read makes its own request.
static size_t cold_bytes(const struct file* file, int handle, pgoff_t first, u64 count) {
  if (!simclock_meets_disk(handle) || (file->f_flags & O_DIRECT) || is_loading(file, handle, first + count)) {
    return 0;
  }
  return spend_warmth(handle, first, count) * PAGE_SIZE;
}

static void fill(const struct file* file, struct folio* page, int handle) {
  unsigned long long offset = folio_pos(page);

  simclock_charge_reread(page);
  if (!is_loading(file, handle, page->index + 1) || !simclock_borrow(page, handle)) {
    folio_zero_segment(page, simclock_read_file(handle, &offset, folio_address(page), PAGE_SIZE), PAGE_SIZE);
  }
}

int simclock_read_page(struct file* file, struct folio* page, int handle) {
  const size_t cold = cold_bytes(file, handle, page->index, 1);
  const int error = cold ? wait_for(ask_disk_for(handle, folio_pos(page), cold)) : 0;

  if (!error) {
    fill(file, page, handle);
  }
  folio_end_read(page, !error);
  return error;
}

// They have their bytes, and stay locked until the disk has answered.
struct awaited_pages {
  unsigned int count;
  struct folio* pages[];
};

static void end_read_ahead(struct bio* request) {
  struct awaited_pages* awaited = request->bi_private;

  for (unsigned int each = 0; each < awaited->count; ++each) {
    folio_end_read(awaited->pages[each], request->bi_status == BLK_STS_OK);
  }
  kfree(awaited);
  bio_put(request);
}

void simclock_read_ahead(struct readahead_control* wanted, int handle) {
  const size_t cold = cold_bytes(wanted->file, handle, readahead_index(wanted), readahead_count(wanted));
  struct awaited_pages* awaited;
  struct folio* page;
  struct bio* request;

  if (!cold) {
    while ((page = readahead_folio(wanted))) {
      fill(wanted->file, page, handle);
      folio_end_read(page, true);
    }
    return;
  }
  awaited = kzalloc(struct_size(awaited, pages, readahead_count(wanted)), GFP_NOFS | __GFP_NOWARN);
  if (!awaited) {
    return;  // Each page is then read when it is needed.
  }
  while ((page = readahead_folio(wanted))) {
    fill(wanted->file, page, handle);
    awaited->pages[awaited->count++] = page;
  }
  request = ask_disk_for(handle, folio_pos(awaited->pages[0]), cold);
  request->bi_private = awaited;
  request->bi_end_io = end_read_ahead;
  submit_bio(request);
}
