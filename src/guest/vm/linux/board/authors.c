// SPDX-License-Identifier: GPL-2.0
// Tells the worker which family changes which file, and of each change that the disk may not have. This only reads,
// takes no lock and lets no time pass.
#include <linux/magic.h>
#include <linux/pagemap.h>

#include "../../../../fs/ext4/ext4_jbd2.h"
#include "board.h"

static bool is_on_a_disk(const struct inode* inode) {
  return inode->i_sb->s_magic == EXT4_SUPER_MAGIC && simclock_disk_of(inode->i_sb->s_bdev)->file_system == inode->i_sb;
}

static bool is_file_on_a_disk(const struct inode* inode) { return S_ISREG(inode->i_mode) && is_on_a_disk(inode); }

static bool is_saved(struct inode* file) {
  return !mapping_tagged(file->i_mapping, PAGECACHE_TAG_DIRTY) &&
         !mapping_tagged(file->i_mapping, PAGECACHE_TAG_WRITEBACK) && EXT4_I(file)->i_disksize >= file->i_size &&
         tid_geq(EXT4_JOURNAL(file)->j_commit_sequence, EXT4_I(file)->i_datasync_tid);
}

static void tell(enum simclock_change_kind kind, struct super_block* mounted, struct inode* inode) {
  struct simclock_change change = {.kind = kind,
                                   .family = current->thread.arch.family,
                                   .disk = simclock_disk_of(mounted->s_bdev)->number,
                                   .committed = EXT4_SB(mounted)->s_journal->j_commit_sequence};

  if (inode) {
    change.inode = inode->i_ino;
    change.generation = inode->i_generation;
    change.transaction = EXT4_I(inode)->i_sync_tid;
    change.was_saved = is_saved(inode);
  }
  simclock_tell(SIMCLOCK_CHANGE, 0, &change, sizeof(change));
}

static void note_change_in_memory(const struct inode* inode) {
  const struct simclock_change change = {.kind = SIMCLOCK_MEMORY_CHANGED, .family = current->thread.arch.family};

  if (inode->i_sb->s_magic == TMPFS_MAGIC && !(inode->i_sb->s_flags & SB_KERNMOUNT) &&
      (S_ISREG(inode->i_mode) || S_ISDIR(inode->i_mode))) {
    simclock_tell(SIMCLOCK_CHANGE, 0, &change, sizeof(change));
  }
}

void simclock_note_new_bytes(struct inode* file) {
  note_change_in_memory(file);
  if (is_file_on_a_disk(file)) {
    tell(SIMCLOCK_BYTES_CHANGE, file->i_sb, file);
    if (is_journal_aborted(EXT4_JOURNAL(file))) {
      tell(SIMCLOCK_UNSAVED_LOST, file->i_sb, file);
    }
  }
}

void simclock_note_new_metadata(struct inode* inode) {
  note_change_in_memory(inode);
  if (is_on_a_disk(inode)) {
    tell(SIMCLOCK_METADATA_CHANGED, inode->i_sb, inode);
  }
}

void simclock_note_fate(struct inode* file, enum simclock_change_kind fate) {
  if (file && is_file_on_a_disk(file)) {
    tell(fate, file->i_sb, file);
  }
}

void simclock_note_end_of_journal(struct block_device* device) {
  struct super_block* mounted = simclock_disk_of(device)->file_system;
  struct inode* inode;

  if (!mounted) {
    return;
  }
  list_for_each_entry(inode, &mounted->s_inodes, i_sb_list) {
    if (!S_ISREG(inode->i_mode) || (inode->i_state & (I_NEW | I_FREEING))) {
      continue;
    }
    if (inode->i_nlink == 0) {
      tell(SIMCLOCK_FILE_LEAVES, mounted, inode);
    } else if (!is_saved(inode)) {
      tell(SIMCLOCK_UNSAVED_LOST, mounted, inode);
    }
  }
  tell(SIMCLOCK_JOURNAL_ENDED, mounted, NULL);
}
