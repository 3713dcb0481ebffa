// SPDX-License-Identifier: GPL-2.0
// The scenario's `corrupt` event. A write would move the file's times, tell its watchers and make a page dirty.
#include <linux/file.h>
#include <linux/magic.h>
#include <linux/pagemap.h>

#include "../../../../fs/ext4/ext4.h"
#include "board.h"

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
    simclock_ask(SIMCLOCK_DISK_FLIP, place.m_pblk * bits_in_block + bit % bits_in_block, NULL, 0);
  }
  if (!IS_ERR(cached)) {
    if (blocks >= 0) {
      ((u8*)folio_address(cached))[offset_in_folio(cached, offset)] ^= BIT(bit % BITS_PER_BYTE);
    }
    folio_unlock(cached);
    folio_put(cached);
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
  inode = d_real_inode(file->f_path.dentry);
  return inode->i_sb->s_magic == EXT4_SUPER_MAGIC && S_ISREG(inode->i_mode) ? flip(inode, order.bit) : -EXDEV;
}
