// Carries out a `corrupt` event.
#include <fcntl.h>
#include <linux/magic.h>
#include <sys/ioctl.h>
#include <sys/mount.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <filesystem>

#include "base/file_descriptor.h"
#include "base/serialize.h"
#include "guest/disk_faults.h"
#include "guest/vm/init/init.h"
#include "guest/vm/linux/board/wire.h"

namespace simclock::vm {
namespace {

namespace fs = std::filesystem;

bool is_on_disk(const std::string& path) {
  struct statfs mount {};
  return statfs(path.c_str(), &mount) == 0 &&
         (mount.f_type == EXT4_SUPER_MAGIC || mount.f_type == OVERLAYFS_SUPER_MAGIC);
}

FileDescriptor try_to_open(const std::string& path, int flags) {
  return FileDescriptor(open(path.c_str(), flags | O_CLOEXEC | O_NONBLOCK | O_NOATIME));
}

bool flip_in(const FileDescriptor& file, uint64_t bit) {
  const simclock_flip order{static_cast<uint64_t>(file.get()), bit};
  return ioctl(kControlDescriptor, SIMCLOCK_FLIP_BIT, &order) == 0;
}

class OwnFiles final : public guest::CorruptibleFiles {
  std::vector<std::string> names_in(const std::string& path) override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry(path, error); entry != fs::directory_iterator(); entry.increment(error)) {
      names.push_back(entry->path().filename());
    }
    return names;
  }

  Data data_in(const std::string& path) override {
    struct stat status {};
    if (stat(path.c_str(), &status) != 0 ||
        !(S_ISBLK(status.st_mode) || (S_ISREG(status.st_mode) && is_on_disk(path)))) {
      return {};
    }
    Data data;
    data.file = S_ISBLK(status.st_mode) ? std::pair(status.st_rdev, ino_t{0}) : std::pair(status.st_dev, status.st_ino);
    const FileDescriptor file = try_to_open(path, O_RDONLY);
    for (simclock_data run{static_cast<uint64_t>(file.get())};
         ioctl(kControlDescriptor, SIMCLOCK_FIND_DATA, &run) == 0 && run.start < run.end;) {
      data.runs.push_back({run.start, run.end - run.start});
    }
    return data;
  }

  // Opening a file of the host's for writing copies it to the disk.
  void flip(const std::string& path, uint64_t bit) override {
    if (flip_in(try_to_open(path, O_RDONLY), bit) ||
        (errno == EXDEV && copy_up(path) && flip_in(try_to_open(path, O_RDONLY), bit))) {
      notify({InitNotice::Kind::kFlipped, 0, bit}, as_view(path));
    }
  }

  // Through a mount of its own, since the guest's may be read-only.
  static bool copy_up(const std::string& path) {
    const FileDescriptor own(open_tree(AT_FDCWD, path.c_str(), OPEN_TREE_CLONE | OPEN_TREE_CLOEXEC));
    mount_attr writable{.attr_clr = MOUNT_ATTR_RDONLY};
    return mount_setattr(own.get(), "", AT_EMPTY_PATH, &writable, sizeof writable) == 0 &&
           fsync(try_to_open("/proc/self/fd/" + std::to_string(own.get()), O_RDWR).get()) == 0;
  }
};

}  // namespace

// What the power loss took is now a hole, or past the file's end. A raw disk's damage was on the disk from the start.
void find_lost_damage(const BootPlan& plan) {
  const std::vector<FileDescriptor> disks = mount_bare_disks(plan.guest);
  for (const guest::CorruptionNotes::Place& byte : plan.damage) {
    const FileDescriptor file = disks.at(byte.disk)
                                    ? open_by_id(disks[byte.disk], byte.file, O_RDONLY)
                                    : FileDescriptor::open("/dev/" + plan.guest.disks[byte.disk - 1].device, O_RDONLY);
    if (const auto offset = static_cast<off_t>(byte.offset);
        disks[byte.disk] && lseek(file.get(), offset, SEEK_DATA) != offset) {
      notify({InitNotice::Kind::kDamageLost}, bytes_of(byte));
    } else if (guest::CorruptionNotes::Sector sector{};
               pread(file.get(), sector.data(), sector.size(), byte.offset / sector.size() * sector.size()) > 0) {
      notify({.kind = InitNotice::Kind::kSectorFound, .value = guest::CorruptionNotes::sum_of(sector)}, bytes_of(byte));
    }
  }
  sync();
  notify({InitNotice::Kind::kSynced});
}

void corrupt_files(const std::string& guest) {
  Bytes order(SIMCLOCK_MAX_PAYLOAD);
  order.resize(check_call(ioctl(kControlDescriptor, SIMCLOCK_TAKE_CORRUPTION, order.data()), "hear of a corruption"));
  OwnFiles().corrupt(decode<scenario::Corruption>(std::string(as_text(order))), guest);
  notify({InitNotice::Kind::kCorrupted});
}

}  // namespace simclock::vm
