// Makes an empty ext4 file system, as mke2fs would. The library does the work, so that hosts need no program for it.
#include <ext2fs/ext2fs.h>
#include <sys/random.h>

#include "guest/devices/ext4_shape.h"
#include "guest/vm/init/init.h"

namespace simclock::vm {
namespace {

constexpr uint64_t kJournalBytes = 32 << 20;
constexpr uint16_t kInodeBytes = 256;

void check(errcode_t code) {
  if (code != 0) {
    throw std::runtime_error(std::string("its disk could not be formatted: ") + error_message(code));
  }
}

ext2_super_block parameters_for(uint64_t bytes) {
  ext2_super_block wanted{};
  wanted.s_log_block_size = devices::is_small_for_ext4(bytes) ? 0 : 2;
  wanted.s_rev_level = EXT2_DYNAMIC_REV;
  wanted.s_inodes_count = devices::inodes_of_ext4(bytes);
  wanted.s_inode_size = kInodeBytes;
  wanted.s_min_extra_isize = wanted.s_want_extra_isize = sizeof(ext2_inode_large) - EXT2_GOOD_OLD_INODE_SIZE;
  wanted.s_desc_size = EXT2_MIN_DESC_SIZE_64BIT;
  wanted.s_log_groups_per_flex = 4;
  // With sparse_super2 and no groups named, no backup of the superblock is written.
  wanted.s_feature_compat =
      EXT2_FEATURE_COMPAT_EXT_ATTR | EXT2_FEATURE_COMPAT_DIR_INDEX | EXT4_FEATURE_COMPAT_SPARSE_SUPER2;
  wanted.s_feature_incompat = EXT2_FEATURE_INCOMPAT_FILETYPE | EXT3_FEATURE_INCOMPAT_EXTENTS |
                              EXT4_FEATURE_INCOMPAT_64BIT | EXT4_FEATURE_INCOMPAT_FLEX_BG;
  wanted.s_feature_ro_compat = EXT2_FEATURE_RO_COMPAT_SPARSE_SUPER | EXT2_FEATURE_RO_COMPAT_LARGE_FILE |
                               EXT4_FEATURE_RO_COMPAT_HUGE_FILE | EXT4_FEATURE_RO_COMPAT_DIR_NLINK |
                               EXT4_FEATURE_RO_COMPAT_EXTRA_ISIZE | EXT4_FEATURE_RO_COMPAT_METADATA_CSUM;
  ext2fs_blocks_count_set(&wanted, bytes / EXT2_BLOCK_SIZE(&wanted));
  return wanted;
}

}  // namespace

// The disk is all zeros, so neither the inode tables nor the journal need clearing.
void format_disk(const char* device) {
  initialize_ext2_error_table();
  blk64_t pages = 0;
  check(ext2fs_get_device_size2(device, 4096, &pages));
  ext2_super_block wanted = parameters_for(pages * 4096);
  ext2_filsys system = nullptr;
  check(ext2fs_initialize(device, EXT2_FLAG_64BITS, &wanted, unix_io_manager, &system));
  ext2_super_block& super = *system->super;
  check_call(getrandom(super.s_uuid, sizeof super.s_uuid, GRND_INSECURE), "draw a UUID");
  check_call(getrandom(super.s_hash_seed, sizeof super.s_hash_seed, GRND_INSECURE), "draw a seed");
  super.s_checksum_type = EXT2_CRC32C_CHKSUM;
  super.s_def_hash_version = EXT2_HASH_HALF_MD4;
  super.s_default_mount_opts = EXT2_DEFM_XATTR_USER | EXT2_DEFM_ACL;
  super.s_max_mnt_count = -1;
  ext2fs_init_csum_seed(system);
  check(ext2fs_allocate_tables(system));
  for (ext2_ino_t inode = 1; inode < EXT2_FIRST_INO(&super); ++inode) {
    ext2_inode_large blank{};
    check(ext2fs_write_inode_full(system, inode, EXT2_INODE(&blank), sizeof blank));
    if (inode != EXT2_ROOT_INO) {
      ext2fs_inode_alloc_stats2(system, inode, 1, 0);
    }
  }
  check(ext2fs_mkdir(system, EXT2_ROOT_INO, EXT2_ROOT_INO, nullptr));
  check(ext2fs_mkdir(system, EXT2_ROOT_INO, 0, "lost+found"));
  check(ext2fs_add_journal_inode(system, kJournalBytes / system->blocksize,
                                 EXT2_MKJOURNAL_LAZYINIT | EXT2_MKJOURNAL_NO_MNT_CHECK));
  check(ext2fs_close_free(&system));
}

}  // namespace simclock::vm
