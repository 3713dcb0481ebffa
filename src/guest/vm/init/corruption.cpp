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

  std::vector<Run> data_in(const std::string& path) override {
    std::error_code error;
    if (fs::is_block_file(path, error)) {
      return data_on_device(path);
    }
    if (!fs::is_regular_file(path, error) || !is_on_disk(path)) {
      return {};
    }
    std::vector<Run> runs;
    const FileDescriptor file = try_to_open(path, O_RDONLY);
    for (off_t start = 0, end = 0;
         (start = lseek(file.get(), end, SEEK_DATA)) >= 0 && (end = lseek(file.get(), start, SEEK_HOLE)) > start;) {
      runs.push_back({static_cast<uint64_t>(start), static_cast<uint64_t>(end - start)});
    }
    return runs;
  }

  static std::vector<Run> data_on_device(const std::string& path) {
    std::vector<Run> runs;
    const FileDescriptor device = try_to_open(path, O_RDONLY);
    for (simclock_data data{static_cast<uint64_t>(device.get())};
         ioctl(kControlDescriptor, SIMCLOCK_FIND_DATA, &data) == 0 && data.start < data.end;) {
      runs.push_back({data.start, data.end - data.start});
    }
    return runs;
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

void corrupt_files(const std::string& guest) {
  Bytes order(SIMCLOCK_MAX_PAYLOAD);
  order.resize(check_call(ioctl(kControlDescriptor, SIMCLOCK_TAKE_CORRUPTION, order.data()), "hear of a corruption"));
  OwnFiles().corrupt(decode<scenario::Corruption>(std::string(as_text(order))), guest);
  notify({InitNotice::Kind::kCorrupted});
}

}  // namespace simclock::vm
