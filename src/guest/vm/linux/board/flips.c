// SPDX-License-Identifier: GPL-2.0
// The scenario's `corrupt` event. A write would move the file's times, tell its watchers and make a page dirty.
#include <linux/blkdev.h>
#include <linux/file.h>
#include <linux/magic.h>
#include <linux/pagemap.h>

#include "../../../../fs/ext4/ext4.h"
#include "board.h"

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

long simclock_find_data(struct simclock_data __user* from) {
  struct simclock_data order;
  struct file* file __free(fput) = NULL;
  struct simclock_sectors rest = {};
  struct simclock_reply found;
  u64 first;

  if (copy_from_user(&order, from, sizeof(order))) {
    return -EFAULT;
  }
  file = fget(order.descriptor);
  if (!is_raw(file)) {
    return -EXDEV;
  }
  first = simclock_disk_of(file_bdev(file))->first_sector;
  rest.first = first + (order.end >> SECTOR_SHIFT);
  rest.count = bdev_nr_sectors(file_bdev(file)) - (order.end >> SECTOR_SHIFT);
  found = simclock_ask(SIMCLOCK_DISK_FIND_DATA, 0, &rest, sizeof(rest))->reply;
  order.start = (found.time - first) << SECTOR_SHIFT;
  order.end = (found.free_until - first) << SECTOR_SHIFT;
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
