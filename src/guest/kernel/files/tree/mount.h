#pragma once

#include <linux/magic.h>

#include <array>
#include <cstdint>

namespace simclock::kernel {

// Which file system a node is on. Only those on disks outlast a power loss or take time.
// From kFirstOfScenario on come the guest's `mounts`, of which only those in memory are file systems of their own.
// From kSecondDisk on come its `disks`.
enum class Mount : uint16_t {
  kDisk,
  kProc,
  kSys,
  kDevices,
  kSharedMemory,
  kRun,
  kPipes,
  kSockets,
  kAnonymous,
  kFirstOfScenario,
  kSecondDisk = 1024
};

constexpr bool is_on_disk(Mount mount) { return mount == Mount::kDisk || mount >= Mount::kSecondDisk; }
constexpr Mount mount_of_disk(size_t number) {
  return number == 0 ? Mount::kDisk : static_cast<Mount>(static_cast<size_t>(Mount::kSecondDisk) + number - 1);
}
// 0 for one that is on no disk.
constexpr uint8_t disk_number_of(Mount mount) {
  return mount < Mount::kSecondDisk ? 0 : static_cast<size_t>(mount) - static_cast<size_t>(Mount::kSecondDisk) + 1;
}

constexpr Mount mount_of_scenario(size_t index) {
  return static_cast<Mount>(static_cast<size_t>(Mount::kFirstOfScenario) + index);
}
constexpr size_t index_in_scenario(Mount mount) {
  return static_cast<size_t>(mount) - static_cast<size_t>(Mount::kFirstOfScenario);
}

struct MountFacts {
  const char* source;
  const char* path;  // Null if it has no place in the tree.
  const char* type;
  int64_t magic;
  uint32_t major, minor;
};

inline constexpr std::array<MountFacts, 9> kMounts{{
    {"/dev/vda", "/", "ext4", EXT4_SUPER_MAGIC, 254, 0},
    {"proc", "/proc", "proc", PROC_SUPER_MAGIC, 0, 20},
    {"sysfs", "/sys", "sysfs", SYSFS_MAGIC, 0, 21},
    {"udev", "/dev", "devtmpfs", TMPFS_MAGIC, 0, 5},
    {"tmpfs", "/dev/shm", "tmpfs", TMPFS_MAGIC, 0, 22},
    {"tmpfs", "/run", "tmpfs", TMPFS_MAGIC, 0, 23},
    {"pipefs", nullptr, "pipefs", PIPEFS_MAGIC, 0, 13},
    {"sockfs", nullptr, "sockfs", SOCKFS_MAGIC, 0, 8},
    {"anon_inodefs", nullptr, "anon_inodefs", ANON_INODE_FS_MAGIC, 0, 14},
}};

constexpr MountFacts facts_of(Mount mount) {
  constexpr uint32_t kFirstMinor = 24;
  constexpr uint32_t kMinorsOfADisk = 16;
  if (mount >= Mount::kSecondDisk) {
    return {"", "", "ext4", EXT4_SUPER_MAGIC, kMounts[0].major, kMinorsOfADisk * disk_number_of(mount)};
  }
  return mount < Mount::kFirstOfScenario
             ? kMounts[static_cast<size_t>(mount)]
             : MountFacts{"tmpfs",     "", "tmpfs",
                          TMPFS_MAGIC, 0,  kFirstMinor + static_cast<uint32_t>(index_in_scenario(mount))};
}

}  // namespace simclock::kernel
