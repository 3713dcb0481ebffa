// SPDX-License-Identifier: GPL-2.0
// The scenario's `corrupt` event. A write would move the file's times, tell its watchers and make a page dirty.
#include <linux/blkdev.h>
#include <linux/file.h>
#include <linux/magic.h>
#include <linux/pagemap.h>

#include "../../../../fs/ext4/ext4.h"
#include "../../../../fs/ext4/ext4_extents.h"
#include "board.h"

bool simclock_has_unread_flips;

// False unless the file is on one of the disks.
static bool describe(struct address_space* file, u64 offset, u64 count, struct simclock_file_bytes* bytes) {
  struct inode* inode = file->host;

  *bytes = (struct simclock_file_bytes){.offset = offset, .count = count};
  if (sb_is_blkdev_sb(inode->i_sb)) {
    bytes->disk = simclock_disk_of(I_BDEV(inode))->number;
    return true;
  }
  if (inode->i_sb->s_magic != EXT4_SUPER_MAGIC) {
    return false;
  }
  bytes->disk = simclock_disk_of(inode->i_sb->s_bdev)->number;
  bytes->file = (u64)inode->i_generation << 32 | inode->i_ino;
  return true;
}

static void tell_of(enum simclock_request_kind kind, struct address_space* file, u64 offset, u64 count) {
  struct simclock_file_bytes bytes;

  if (simclock_has_unread_flips && describe(file, offset, count, &bytes)) {
    simclock_tell(kind, 0, &bytes, sizeof(bytes));
  }
}

void simclock_note_read(struct address_space* file, u64 offset, u64 count) {
  if (!is_global_init(current)) {
    tell_of(SIMCLOCK_BYTES_READ, file, offset, count);
  }
}

void simclock_note_overwrite(struct address_space* file, u64 offset, u64 count) {
  tell_of(SIMCLOCK_BYTES_REPLACED, file, offset, count);
}

bool simclock_has_unread_flips_in(struct address_space* file, u64 offset, u64 count) {
  struct simclock_file_bytes bytes;

  return simclock_has_unread_flips && describe(file, offset, count, &bytes) &&
         simclock_ask(SIMCLOCK_FIND_UNREAD_FLIPS, 0, &bytes, sizeof(bytes))->reply.time != 0;
}

// The next use of its page through a mapping must fault, to be seen.
static void watch(struct address_space* file, u64 bit) {
  simclock_has_unread_flips = true;
  tell_of(SIMCLOCK_BYTES_FLIPPED, file, bit / BITS_PER_BYTE, 1);
  unmap_mapping_pages(file, bit / BITS_PER_BYTE >> PAGE_SHIFT, 1, false);
}

// Once programs run, init writes nothing else that is large. Its requests take no time, but a throttled writer sleeps.
bool simclock_writes_back_itself(struct address_space* file) {
  enum { MOST_DIRTY_PAGES = 256 };

  if (!is_global_init(current) || !simclock_counts_programs) {
    return false;
  }
  if (current->nr_dirtied >= MOST_DIRTY_PAGES) {
    current->nr_dirtied = 0;
    filemap_write_and_wait(file);
  }
  return true;
}

static void flip_on_disk(struct block_device* device, u64 bit) {
  simclock_ask(SIMCLOCK_DISK_FLIP, simclock_disk_of(device)->first_sector * SECTOR_SIZE * BITS_PER_BYTE + bit, NULL, 0);
}

static void flip_in_cache(struct folio* cached, u64 bit) {
  ((u8*)folio_address(cached))[offset_in_folio(cached, bit / BITS_PER_BYTE)] ^= BIT(bit % BITS_PER_BYTE);
}

static bool is_raw(struct file* file) {
  return file && S_ISBLK(file_inode(file)->i_mode) && simclock_disk_of(file_bdev(file))->is_raw;
}

static int flip_raw(struct file* file, u64 bit) {
  struct folio* cached = filemap_lock_folio(file->f_mapping, bit / BITS_PER_BYTE >> PAGE_SHIFT);

  flip_on_disk(file_bdev(file), bit);
  if (!IS_ERR(cached)) {
    flip_in_cache(cached, bit);
    folio_unlock(cached);
    folio_put(cached);
  }
  watch(file->f_mapping, bit);
  return 0;
}

static int flip(struct inode* inode, u64 bit) {
  const loff_t offset = bit / BITS_PER_BYTE;
  const u64 bits_in_block = (u64)BITS_PER_BYTE << inode->i_blkbits;
  struct ext4_map_blocks place = {.m_lblk = offset >> inode->i_blkbits, .m_len = 1};
  struct folio* cached;
  int blocks;

  // The first look may wait for the disk. The second does not, so no read or write of the page comes in between.
  ext4_map_blocks(NULL, inode, &place, 0);
  cached = filemap_lock_folio(inode->i_mapping, offset >> PAGE_SHIFT);
  blocks = ext4_map_blocks(NULL, inode, &place, 0);
  if (blocks > 0) {
    flip_on_disk(inode->i_sb->s_bdev, place.m_pblk * bits_in_block + bit % bits_in_block);
  }
  if (!IS_ERR(cached)) {
    if (blocks >= 0) {
      flip_in_cache(cached, bit);
    }
    folio_unlock(cached);
    folio_put(cached);
  }
  simclock_note_fate(inode, SIMCLOCK_FILE_DAMAGED);
  if (blocks >= 0) {
    watch(inode->i_mapping, bit);
  }
  simclock_forget_all_code();
  return min(blocks, 0);
}

long simclock_take_corruption(void __user* into) {
  static u8 bytes[SIMCLOCK_MAX_PAYLOAD];  // A fault on the way to init could ask the worker something else.
  const struct simclock_answer* answer = simclock_ask(SIMCLOCK_NEXT_CORRUPTION, 0, NULL, 0);
  const size_t size = answer->size;

  memcpy(bytes, answer->payload, size);
  return copy_to_user(into, bytes, size) ? -EFAULT : size;
}

// Gives how many bytes from there on hold data, or else 0. SEEK_DATA also counts reserved pages that were only read,
// but those are zeros again once they have left the cache.
static u64 data_at(struct inode* inode, u64 offset) {
  struct ext4_map_blocks place = {.m_lblk = offset >> inode->i_blkbits, .m_len = EXT_INIT_MAX_LEN};
  const u64 block = i_blocksize(inode);

  if (ext4_map_blocks(NULL, inode, &place, 0) > 0 && (place.m_flags & EXT4_MAP_MAPPED)) {
    return place.m_len * block;
  }
  return filemap_range_needs_writeback(inode->i_mapping, offset, offset + block - 1) ? block : 0;
}

static void find_in_file(struct file* file, struct simclock_data* data) {
  struct inode* inode = d_real_inode(file->f_path.dentry);
  loff_t start, end = data->end;

  data->start = data->end;
  while ((start = vfs_llseek(file, end, SEEK_DATA)) >= 0 && (end = vfs_llseek(file, start, SEEK_HOLE)) > start) {
    if (inode->i_sb->s_magic == EXT4_SUPER_MAGIC) {
      loff_t reached;

      while (start < end && data_at(inode, start) == 0) {
        start += i_blocksize(inode);
      }
      reached = start;
      for (u64 bytes; reached < end && (bytes = data_at(inode, reached)) > 0;) {
        reached += bytes;
      }
      end = min(end, reached);
    }
    if (start < end) {
      data->start = start;
      data->end = end;
      return;
    }
  }
}

static void find_on_raw(struct file* file, struct simclock_data* data) {
  const u64 first = simclock_disk_of(file_bdev(file))->first_sector;
  const struct simclock_sectors rest = {.first = first + (data->end >> SECTOR_SHIFT),
                                        .count = bdev_nr_sectors(file_bdev(file)) - (data->end >> SECTOR_SHIFT)};
  const struct simclock_reply found = simclock_ask(SIMCLOCK_DISK_FIND_DATA, 0, &rest, sizeof(rest))->reply;

  data->start = (found.time - first) << SECTOR_SHIFT;
  data->end = (found.free_until - first) << SECTOR_SHIFT;
}

long simclock_find_data(struct simclock_data __user* from) {
  struct simclock_data order;
  struct file* file __free(fput) = NULL;

  if (copy_from_user(&order, from, sizeof(order))) {
    return -EFAULT;
  }
  file = fget(order.descriptor);
  if (is_raw(file)) {
    find_on_raw(file, &order);
  } else if (file && S_ISREG(file_inode(file)->i_mode)) {
    find_in_file(file, &order);
  } else {
    return -EXDEV;
  }
  return copy_to_user(from, &order, sizeof(order)) ? -EFAULT : 0;
}

long simclock_flip_bit(const struct simclock_flip __user* from) {
  struct simclock_flip order;
  struct file* file __free(fput) = NULL;
  struct inode* inode;

  if (copy_from_user(&order, from, sizeof(order))) {
    return -EFAULT;
  }
  file = fget(order.descriptor);
  if (!file) {
    return -EBADF;
  }
  if (is_raw(file)) {
    return flip_raw(file, order.bit);
  }
  inode = d_real_inode(file->f_path.dentry);
  return inode->i_sb->s_magic == EXT4_SUPER_MAGIC && S_ISREG(inode->i_mode) ? flip(inode, order.bit) : -EXDEV;
}
