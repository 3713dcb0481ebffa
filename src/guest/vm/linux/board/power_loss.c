// SPDX-License-Identifier: GPL-2.0
// What ext4 has in memory at the instant of a power loss, for the worker to tear. This only reads, takes no lock and
// lets no time pass, so no task gets any further.
#include <linux/magic.h>
#include <linux/pagemap.h>

#include "../../../../fs/ext4/ext4.h"
#include "board.h"

// Blocks of a file that a transaction has freed or moved. Until it commits, the disk's copy of the file has the old
// ones, which no later write can reach.
struct removal {
  struct removal* earlier;
  tid_t transaction;
  u32 first, last;
};
static DEFINE_XARRAY(removals);  // By key_of.

void simclock_note_file_system(struct super_block* mounted) {
  struct simclock_disk* disk = simclock_disk_of(mounted->s_bdev);

  disk->file_system = disk->is_raw ? NULL : mounted;
}

static struct simclock_disk* disk_of(const struct inode* inode) { return simclock_disk_of(inode->i_sb->s_bdev); }

static unsigned long key_of(const struct inode* inode) {
  return inode->i_ino * SIMCLOCK_MAX_DISKS + disk_of(inode)->number;
}

static bool is_committed(const struct inode* inode, tid_t transaction) {
  return tid_geq(EXT4_SB(inode->i_sb)->s_journal->j_commit_sequence, transaction);
}

void simclock_note_removal(const struct inode* inode, u32 transaction, u32 first, u32 last) {
  struct removal* each;

  if (inode->i_sb->s_magic != EXT4_SUPER_MAGIC || disk_of(inode)->is_raw || !S_ISREG(inode->i_mode) ||
      (inode->i_state & I_FREEING)) {
    return;
  }
  each = kmalloc(sizeof(*each), GFP_NOFS | __GFP_NOFAIL);
  *each = (struct removal){xa_load(&removals, key_of(inode)), transaction, first, last};
  xa_store(&removals, key_of(inode), each, GFP_NOFS | __GFP_NOFAIL);
  while (each->earlier) {
    struct removal* old = each->earlier;

    if (is_committed(inode, old->transaction) || (first <= old->first && old->last <= last)) {
      each->earlier = old->earlier;
      kfree(old);
    } else if (old->transaction == transaction) {
      break;  // The first of this transaction has looked at the rest.
    } else {
      each = old;
    }
  }
}

static bool is_removed(const struct inode* inode, u64 first, u64 last) {
  for (struct removal* each = xa_load(&removals, key_of(inode)); each; each = each->earlier) {
    if (!is_committed(inode, each->transaction) && each->first <= last && first <= each->last) {
      return true;
    }
  }
  return false;
}

static void tell_blocks(const struct inode* inode, u64 first, u64 on_disk, u64 count) {
  const int to_sectors = inode->i_blkbits - SECTOR_SHIFT;
  const struct simclock_sectors place = {.first = disk_of(inode)->first_sector + (on_disk << to_sectors),
                                         .count = count << to_sectors};

  if (!is_removed(inode, first, first + count - 1)) {
    simclock_tell(SIMCLOCK_LAST_EXTENT, first << to_sectors, &place, sizeof(place));
  } else if (count > 1) {
    tell_blocks(inode, first, on_disk, count / 2);
    tell_blocks(inode, first + count / 2, on_disk + count / 2, count - count / 2);
  }
}

static void tell_extents(struct inode* inode) {
  for (struct rb_node* node = rb_first(&EXT4_I(inode)->i_es_tree.root); node; node = rb_next(node)) {
    struct extent_status* extent = rb_entry(node, struct extent_status, rb_node);

    if (ext4_es_is_mapped(extent)) {
      tell_blocks(inode, extent->es_lblk, ext4_es_pblock(extent), extent->es_len);
    }
  }
}

static void tell_unwritten_pages(struct inode* inode) {
  unsigned long index;
  struct folio* folio;

  xa_for_each(&inode->i_mapping->i_pages, index, folio) {
    if (!xa_is_value(folio) && folio_test_uptodate(folio) && (folio_test_dirty(folio) || folio_test_writeback(folio)) &&
        !is_removed(inode, folio_pos(folio) >> inode->i_blkbits,
                    (folio_pos(folio) + PAGE_SIZE - 1) >> inode->i_blkbits)) {
      simclock_tell(SIMCLOCK_LAST_PAGE, folio_pos(folio) >> SECTOR_SHIFT, folio_address(folio), PAGE_SIZE);
    }
  }
}

static void tell_files(const struct simclock_disk* disk) {
  struct inode* inode;

  list_for_each_entry(inode, &disk->file_system->s_inodes, i_sb_list) {
    const struct simclock_last_file file = {.inode = inode->i_ino,
                                            .generation = inode->i_generation,
                                            .size = inode->i_size,
                                            .disk = disk->number,
                                            .is_committed = is_committed(inode, EXT4_I(inode)->i_datasync_tid)};

    if (S_ISREG(inode->i_mode) && !(inode->i_state & (I_NEW | I_FREEING))) {
      simclock_tell(SIMCLOCK_LAST_FILE, 0, &file, sizeof(file));
      tell_extents(inode);
      tell_unwritten_pages(inode);
    }
  }
}

// The blocks that come back do not have the damage of those that had replaced them.
static void tell_undone_removals(struct super_block* mounted) {
  struct inode* inode;

  list_for_each_entry(inode, &mounted->s_inodes, i_sb_list) {
    for (struct removal* each = xa_load(&removals, key_of(inode)); each; each = each->earlier) {
      if (!is_committed(inode, each->transaction)) {
        simclock_note_overwrite(inode->i_mapping, (u64)each->first << inode->i_blkbits,
                                ((u64)each->last - each->first + 1) << inode->i_blkbits);
      }
    }
  }
}

void simclock_lose_power(void) {
  for (size_t number = 0; number < SIMCLOCK_MAX_DISKS; ++number) {
    if (simclock_disks[number].file_system) {
      tell_undone_removals(simclock_disks[number].file_system);
      simclock_note_end_of_journal(simclock_disks[number].file_system->s_bdev);
    }
  }
  // The worker answers only if it has writes to tear.
  simclock_ask(SIMCLOCK_ADVANCE, time_travel_now(), NULL, 0);
  for (size_t number = 0; number < SIMCLOCK_MAX_DISKS; ++number) {
    if (simclock_disks[number].file_system) {
      tell_files(&simclock_disks[number]);
    }
  }
  simclock_ask(SIMCLOCK_ADVANCE, time_travel_now(), NULL, 0);
  simclock_exit();
}
