#pragma once

#include <cstdint>

// What mke2fs makes of a disk, for both kinds of guest.
namespace simclock::devices {

constexpr bool is_small_for_ext4(uint64_t disk_bytes) { return disk_bytes < (512 << 20); }

constexpr uint64_t inodes_of_ext4(uint64_t disk_bytes) {
  return disk_bytes / (is_small_for_ext4(disk_bytes) ? 4096 : 16384);
}

}  // namespace simclock::devices
