// SPDX-License-Identifier: GPL-2.0
// What ext4 has in memory at the instant of a power loss, for the worker to tear. This only reads, takes no lock and
// lets no time pass, so no task gets any further.
#include <linux/magic.h>
#include <linux/pagemap.h>

#include "../../../../fs/ext4/ext4.h"
#include "board.h"

static struct super_block* file_system;
// By inode: the last transaction that moved its blocks to other offsets.
static DEFINE_XARRAY(shifts);

void simclock_note_file_system(struct super_block* mounted) { file_system = mounted; }

void simclock_note_shift(const struct inode* inode, u32 transaction) {
  xa_store(&shifts, inode->i_ino, xa_mk_value(transaction), GFP_NOFS | __GFP_NOFAIL);
}

static bool is_committed(tid_t transaction) {
  return tid_geq(EXT4_SB(file_system)->s_journal->j_commit_sequence, transaction);
}

static void tell_extents(struct inode* inode) {
  const int to_sectors = inode->i_blkbits - SECTOR_SHIFT;

  for (struct rb_node* node = rb_first(&EXT4_I(inode)->i_es_tree.root); node; node = rb_next(node)) {
    struct extent_status* extent = rb_entry(node, struct extent_status, rb_node);
    const struct simclock_sectors place = {.first = ext4_es_pblock(extent) << to_sectors,
                                           .count = (u64)extent->es_len << to_sectors};

    if (ext4_es_is_mapped(extent)) {
      simclock_tell(SIMCLOCK_LAST_EXTENT, (u64)extent->es_lblk << to_sectors, &place, sizeof(place));
    }
  }
}

static void tell_unwritten_pages(struct inode* inode) {
  unsigned long index;
  struct folio* folio;

  xa_for_each(&inode->i_mapping->i_pages, index, folio) {
    if (!xa_is_value(folio) && folio_test_uptodate(folio) && (folio_test_dirty(folio) || folio_test_writeback(folio))) {
      simclock_tell(SIMCLOCK_LAST_PAGE, folio_pos(folio) >> SECTOR_SHIFT, folio_address(folio), PAGE_SIZE);
    }
  }
}

void simclock_lose_power(void) {
  struct inode* inode;

  list_for_each_entry(inode, &file_system->s_inodes, i_sb_list) {
    const struct simclock_last_file file = {.inode = inode->i_ino,
                                            .generation = inode->i_generation,
                                            .size = inode->i_size,
                                            .is_committed = is_committed(EXT4_I(inode)->i_datasync_tid)};

    // After a shift that the disk will not keep, its pages would land on other bytes.
    if (S_ISREG(inode->i_mode) && !(inode->i_state & (I_NEW | I_FREEING)) &&
        is_committed(xa_to_value(xa_load(&shifts, inode->i_ino)))) {
      simclock_tell(SIMCLOCK_LAST_FILE, 0, &file, sizeof(file));
      tell_extents(inode);
      tell_unwritten_pages(inode);
    }
  }
  simclock_ask(SIMCLOCK_ADVANCE, time_travel_now(), NULL, 0);
  simclock_exit();
}
