// Files and folders. There are no symbolic links, but for those in /proc/self/fd.

#include <dirent.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <charconv>
#include <filesystem>
#include <optional>

#include "schedules/world/interpose.h"

namespace simclock::schedules {
namespace {

struct OpenFile final : Descriptor {
  OpenFile(Disk& disk, Disk::File inode, int flags) : disk(disk), inode(std::move(inode)), flags(flags) {}

  [[nodiscard]] long read_at(std::span<char> into, size_t at) const {
    disk.on_read(*inode);
    if (const int error = inode->is_folder() ? -EISDIR : disk.begin_reading()) {
      return error;
    }
    const std::string& bytes = disk.bytes_in(*inode);
    return static_cast<long>(bytes.copy(into.data(), into.size(), std::min(at, bytes.size())));
  }

  [[nodiscard]] long write_at(std::string_view bytes, size_t at) const {
    if (const int error = (flags & O_ACCMODE) == O_RDONLY ? -EBADF : disk.begin_writing(bytes.size())) {
      return error;
    }
    at = (flags & O_APPEND) != 0 ? inode->bytes.size() : at;
    // As much as fits.
    while (const int error = disk.resize(*inode, std::max(inode->bytes.size(), at + bytes.size()))) {
      if (bytes = bytes.substr(0, bytes.size() / 2); bytes.empty()) {
        return error;
      }
    }
    return static_cast<long>(bytes.copy(&inode->bytes[at], bytes.size()));
  }

  long advance(long moved) {
    offset += std::max(moved, 0L);
    return moved;
  }

  long read(std::span<char> into) override { return advance(read_at(into, offset)); }
  long write(std::string_view bytes) override { return advance(write_at(bytes, offset)); }
  [[nodiscard]] short readiness() const override { return POLLIN | POLLOUT; }

  // Null after the last.
  dirent* next_entry() {
    const auto next = disk.entries_of(*inode).upper_bound(std::string_view(entry.d_name));
    if (next == disk.entries_of(*inode).end()) {
      return nullptr;
    }
    entry = {next->second->number, 0, sizeof entry, static_cast<uint8_t>(IFTODT(next->second->mode))};
    next->first.copy(entry.d_name, NAME_MAX);
    return &entry;
  }

  Disk& disk;
  Disk::File inode;
  int flags;
  off_t offset = 0;
  dirent entry{};
};

// Where a path leads. Look only after the call has taken its time.
class Place {
 public:
  Place(int from, std::string_view path) : path_(path) {
    constexpr std::string_view kOwnDescriptors = "/proc/self/fd/";
    if (path.starts_with(kOwnDescriptors)) {
      path_ = {std::from_chars(path.begin() + kOwnDescriptors.size(), path.end(), from).ptr, path.end()};
      path_.remove_prefix(path_.empty() ? 0 : 1);
    }
    if (const OpenFile* folder = path_.starts_with('/') ? nullptr : world().find<OpenFile>(from)) {
      disk = &folder->disk;
      start_ = folder->inode;
    } else if (path.starts_with("/proc/") || path.starts_with("/sys/") || path.starts_with("/dev/")) {
      disk = &world().machine().memory;
    }
    while (path_.size() > 1 && path_.ends_with('/')) {
      path_.remove_suffix(1);
    }
  }

  [[nodiscard]] Disk::File inode() const { return start_ || !path_.empty() ? disk->find(path_, start_) : nullptr; }
  [[nodiscard]] std::string name() const { return std::string(path_.substr(path_.rfind('/') + 1)); }
  // Null if no name can be made there.
  [[nodiscard]] Disk::File folder() const {
    Disk::File found = disk->find(path_.substr(0, path_.rfind('/') + 1), start_);
    return found && found->is_folder() && (found->names > 0 || found == disk->find("/")) ? found : nullptr;
  }

  [[nodiscard]] long give_name_to(const Disk::File& named) const {
    if (inode() || !folder()) {
      return inode() ? -EEXIST : -ENOENT;
    }
    if (named->is_folder() && disk->free_bytes() == 0) {
      return -ENOSPC;
    }
    disk->change(folder(), {{name(), named}});
    return 0;
  }

  Disk* disk = &world().machine().disk;

 private:
  std::string_view path_;
  Disk::File start_;
};

enum class Use : uint8_t { kReading, kWriting };

template <class Act>
long with_path(int from, const char* path, Use use, Act act) {
  const Place place(from, path);
  if (const int error = *path == '\0'          ? -ENOENT
                        : use == Use::kReading ? place.disk->begin_reading()
                                               : place.disk->begin_writing()) {
    return error;
  }
  const Disk::File inode = place.inode();
  return inode ? act(place, *inode) : -ENOENT;
}

template <class Act>
long with_file(int number, Act act) {
  auto* file = world().find<OpenFile>(number);
  return file != nullptr ? act(*file) : -EBADF;
}

long describe(const Disk& disk, const Inode& inode, struct stat* status) {
  const Duration changed = inode.changed_at.time_since_epoch();
  *status = {
      .st_dev = world().machine().number + 1, .st_ino = inode.number, .st_nlink = inode.names, .st_mode = inode.mode};
  status->st_uid = geteuid();
  status->st_gid = getegid();
  status->st_size = std::ssize(disk.bytes_in(inode));
  status->st_blksize = Disk::kBlockBytes;
  status->st_blocks = (status->st_size + Disk::kBlockBytes - 1) / Disk::kBlockBytes * (Disk::kBlockBytes / S_BLKSIZE);
  status->st_ctim = {changed / 1s, (changed % 1s).count()};
  status->st_mtim = inode.given_time.value_or(status->st_ctim);
  return 0;
}

long describe_room(const Disk& disk, struct statvfs* room) {
  const uint64_t free = disk.free_bytes() / Disk::kBlockBytes;
  *room = {Disk::kBlockBytes, Disk::kBlockBytes, disk.capacity / Disk::kBlockBytes, free, free};
  room->f_namemax = NAME_MAX;
  return 0;
}

// Every lock keeps all others out.
long set_lock(int number, off_t byte, bool is_wanted) {
  return with_file(number, [&](OpenFile& file) {
    std::weak_ptr<void>& holder = file.inode->locks[byte];
    if (!holder.expired() && holder.lock() != world().share(number)) {
      return is_wanted ? -EAGAIN : 0;
    }
    holder = is_wanted ? world().share(number) : nullptr;
    return 0;
  });
}

}  // namespace

SIMCLOCK_FAKE(geteuid) { return 0; }
SIMCLOCK_FAKE(getegid) { return 0; }

SIMCLOCK_FAKE(openat, int from, const char* path, int flags, mode_t mode) {
  const Place place(from, path);
  Disk& disk = *place.disk;
  if (const int error = (flags & (O_CREAT | O_TRUNC)) != 0 ? disk.begin_writing() : disk.begin_reading()) {
    return error;
  }
  Disk::File inode = place.inode();
  if ((flags & O_CREAT) != 0 && (!inode || (flags & O_EXCL) != 0)) {
    if (const long error = place.give_name_to(inode = disk.make(S_IFREG | (mode & 0755)))) {
      return error;
    }
  }
  if (!inode || ((flags & O_DIRECTORY) != 0 && !inode->is_folder())) {
    return inode ? -ENOTDIR : -ENOENT;
  }
  if ((flags & O_TMPFILE) == O_TMPFILE) {
    inode = disk.make(S_IFREG | mode);
  } else if ((flags & O_TRUNC) != 0) {
    disk.resize(*inode, 0);
  }
  return world().open(std::make_shared<OpenFile>(disk, inode, flags));
}
SIMCLOCK_FAKE(open, const char* path, int flags, mode_t mode) { return fake_openat(AT_FDCWD, path, flags, mode); }

// The C library reads a stream's descriptor behind our back, so that is a real copy. Nothing writes through one.
SIMCLOCK_FAKE(fopen64, const char* path) {
  const Place place(AT_FDCWD, path);
  if (!place.inode()) {
    return null_with(ENOENT);
  }
  const std::string& bytes = place.disk->bytes_in(*place.inode());
  const int copy = memfd_create("stream", 0);
  return pwrite(copy, bytes.data(), bytes.size(), 0) < 0 ? 0 : reinterpret_cast<long>(fdopen(copy, "r"));
}

// Later versions of the C++ library open their streams by this name.
SIMCLOCK_FAKE(fopen, const char* path) { return fake_fopen64(path); }

SIMCLOCK_FAKE_ON_DESCRIPTOR(pread, int number, char* into, size_t count, off_t at) {
  return with_file(number, [&](OpenFile& file) { return file.read_at({into, count}, at); });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(pwrite, int number, const char* bytes, size_t count, off_t at) {
  return with_file(number, [&](OpenFile& file) { return file.write_at({bytes, count}, at); });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(sendfile, int to, int from, off_t* at, size_t count) {
  return with_file(from, [&](OpenFile& source) {
    off_t& offset = at != nullptr ? *at : source.offset;
    const std::string bytes = source.inode->bytes.substr(offset, count);
    const long sent = with_file(to, [&](OpenFile& target) { return target.write(bytes); });
    offset += std::max(sent, 0L);
    return sent;
  });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(lseek, int number, off_t offset, int whence) {
  return with_file(number, [&](OpenFile& file) -> long {
    const off_t size = std::ssize(file.disk.bytes_in(*file.inode));
    if (whence == SEEK_DATA || whence == SEEK_HOLE) {
      return offset >= size ? -ENXIO : file.offset = whence == SEEK_DATA ? offset : size;
    }
    return file.offset = offset + (whence == SEEK_CUR ? file.offset : whence == SEEK_END ? size : 0);
  });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(fsync, int number) {
  return with_file(number, [](OpenFile& file) { return file.disk.sync(*file.inode); });
}
SIMCLOCK_FAKE_ON_DESCRIPTOR(fdatasync, int number) { return fake_fsync(number); }
SIMCLOCK_FAKE_ON_DESCRIPTOR(sync_file_range) { return 0; }

SIMCLOCK_FAKE_ON_DESCRIPTOR(posix_fadvise, int number, off_t, off_t, int advice) {
  return advice != POSIX_FADV_DONTNEED
             ? 0
             : -with_file(number, [](OpenFile& file) { return file.disk.drop_from_cache(*file.inode), 0; });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(ftruncate, int number, off_t size) {
  return with_file(number, [&](OpenFile& file) {
    const int error = file.disk.begin_writing();
    return error != 0 ? error : file.disk.resize(*file.inode, size);
  });
}

SIMCLOCK_FAKE(truncate, const char* path, off_t size) {
  return with_path(AT_FDCWD, path, Use::kWriting,
                   [&](const Place& place, Inode& file) { return place.disk->resize(file, size); });
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(posix_fallocate, int number, off_t at, off_t count) {
  return -with_file(number, [&](OpenFile& file) {
    return fake_ftruncate(number, std::max(at + count, std::ssize(file.inode->bytes)));
  });
}
SIMCLOCK_FAKE_ON_DESCRIPTOR(fallocate) { return -EOPNOTSUPP; }
SIMCLOCK_FAKE_ON_DESCRIPTOR(flock, int number, int operation) {
  return set_lock(number, -1, (operation & LOCK_UN) == 0);
}

SIMCLOCK_FAKE_ON_DESCRIPTOR(fcntl, int number, int command, struct flock* lock) {
  switch (command) {
    case F_DUPFD_CLOEXEC:
      return world().open(world().share(number));
    case F_OFD_SETLK:
      return set_lock(number, lock->l_start, lock->l_type != F_UNLCK);
    case F_OFD_GETLK:
      return with_file(number, [&](OpenFile& file) {
        const auto holder = file.inode->locks[lock->l_start].lock();
        return lock->l_type = holder && holder != world().share(number) ? F_WRLCK : F_UNLCK, 0;
      });
    default:
      return -EINVAL;
  }
}

SIMCLOCK_FAKE(fstatat, int from, const char* path, struct stat* status) {
  return with_path(from, path, Use::kReading,
                   [&](const Place& place, const Inode& inode) { return describe(*place.disk, inode, status); });
}
SIMCLOCK_FAKE(stat, const char* path, struct stat* status) { return fake_fstatat(AT_FDCWD, path, status); }
SIMCLOCK_FAKE(lstat, const char* path, struct stat* status) { return fake_fstatat(AT_FDCWD, path, status); }
SIMCLOCK_FAKE_ON_DESCRIPTOR(fstat, int number, struct stat* status) {
  return with_file(number, [&](OpenFile& file) { return describe(file.disk, *file.inode, status); });
}

SIMCLOCK_FAKE(statvfs, const char* path, struct statvfs* room) {
  return with_path(AT_FDCWD, path, Use::kReading,
                   [&](const Place& place, const Inode&) { return describe_room(*place.disk, room); });
}
SIMCLOCK_FAKE_ON_DESCRIPTOR(fstatvfs, int number, struct statvfs* room) {
  return with_file(number, [&](OpenFile& file) { return describe_room(file.disk, room); });
}

SIMCLOCK_FAKE(faccessat, int from, const char* path) {
  return with_path(from, path, Use::kReading, [](const Place&, const Inode&) { return 0; });
}
SIMCLOCK_FAKE(access, const char* path) { return fake_faccessat(AT_FDCWD, path); }
SIMCLOCK_FAKE(utimensat, int from, const char* path, const timespec* times) {
  return with_path(from, path, Use::kWriting,
                   [&](const Place&, Inode& inode) { return inode.given_time = times[1], 0; });
}
SIMCLOCK_FAKE(getxattr) { return -ENODATA; }
SIMCLOCK_FAKE(readlink) { return -EINVAL; }
SIMCLOCK_FAKE(readlinkat) { return -EINVAL; }
SIMCLOCK_FAKE(symlink) { return -EPERM; }
SIMCLOCK_FAKE(symlinkat) { return -EPERM; }

SIMCLOCK_FAKE(realpath, const char* path, char* into) {
  if (const long error = fake_access(path)) {
    return null_with(static_cast<int>(-error));
  }
  const std::string plain = (std::filesystem::path(path) / "").lexically_normal().parent_path();
  return reinterpret_cast<long>(into != nullptr ? std::memcpy(into, plain.c_str(), plain.size() + 1)
                                                : strdup(plain.c_str()));
}

SIMCLOCK_FAKE(fchmodat, int from, const char* path, mode_t mode) {
  return with_path(from, path, Use::kReading,
                   [&](const Place&, Inode& inode) { return inode.mode = (inode.mode & S_IFMT) | mode, 0; });
}
SIMCLOCK_FAKE(chmod, const char* path, mode_t mode) { return fake_fchmodat(AT_FDCWD, path, mode); }
SIMCLOCK_FAKE_ON_DESCRIPTOR(fchmod, int number, mode_t mode) { return fake_fchmodat(number, ".", mode); }

SIMCLOCK_FAKE(mkdirat, int from, const char* path, mode_t mode) {
  const Place place(from, path);
  const int error = place.inode() ? place.disk->begin_reading() : place.disk->begin_writing();
  return error != 0 ? error : place.give_name_to(place.disk->make(S_IFDIR | (mode & 0755)));
}
SIMCLOCK_FAKE(mkdir, const char* path, mode_t mode) { return fake_mkdirat(AT_FDCWD, path, mode); }

SIMCLOCK_FAKE(linkat, int from, const char* path, int new_from, const char* new_path) {
  return with_path(from, path, Use::kWriting, [&](const Place& place, const Inode&) {
    return Place(new_from, new_path).give_name_to(place.inode());
  });
}
SIMCLOCK_FAKE(link, const char* path, const char* new_path) { return fake_linkat(AT_FDCWD, path, AT_FDCWD, new_path); }

SIMCLOCK_FAKE(unlinkat, int from, const char* path, int flags) {
  if (const Disk::File file = Place(from, path).inode(); file && file->time_to_remove > 0s) {
    world().scheduler.sleep(file->time_to_remove);
  }
  return with_path(from, path, Use::kWriting, [&](const Place& place, const Inode& inode) {
    if (inode.is_folder() != ((flags & AT_REMOVEDIR) != 0)) {
      return inode.is_folder() ? -EISDIR : -ENOTDIR;
    }
    return inode.entries.empty() ? (place.disk->change(place.folder(), {{place.name(), nullptr}}), 0) : -ENOTEMPTY;
  });
}
SIMCLOCK_FAKE(unlink, const char* path) { return fake_unlinkat(AT_FDCWD, path, 0); }
SIMCLOCK_FAKE(rmdir, const char* path) { return fake_unlinkat(AT_FDCWD, path, AT_REMOVEDIR); }
SIMCLOCK_FAKE(remove, const char* path) {
  const long result = fake_unlink(path);
  return result == -EISDIR ? fake_rmdir(path) : result;
}

SIMCLOCK_FAKE(renameat, int from, const char* path, int new_from, const char* new_path) {
  return with_path(from, path, Use::kWriting, [&](const Place& source, const Inode&) {
    const Place target(new_from, new_path);
    const Disk::File moved = source.inode();
    const Disk::File replaced = target.inode();
    if (!target.folder() || replaced == moved || (replaced && !replaced->entries.empty())) {
      return !target.folder() ? -ENOENT : replaced == moved ? 0 : -ENOTEMPTY;
    }
    if (const Disk::File folder = source.folder(); folder == target.folder()) {
      source.disk->change(folder, {{source.name(), nullptr}, {target.name(), moved}});
    } else {
      source.disk->change(target.folder(), {{target.name(), moved}});
      source.disk->change(folder, {{source.name(), nullptr}});
    }
    return 0;
  });
}
SIMCLOCK_FAKE(rename, const char* path, const char* new_path) {
  return fake_renameat(AT_FDCWD, path, AT_FDCWD, new_path);
}

// A folder's stream is just its descriptor.
SIMCLOCK_FAKE(fdopendir, int number) { return number; }
SIMCLOCK_FAKE(dirfd, int number) { return number; }
SIMCLOCK_FAKE(closedir, int number) { return close(number); }
SIMCLOCK_FAKE(readdir, int number) {
  return with_file(number, [](OpenFile& folder) { return reinterpret_cast<long>(folder.next_entry()); });
}
SIMCLOCK_FAKE_ON_DESCRIPTOR(getdents64, int number, dirent* into) {
  return with_file(number, [&](OpenFile& folder) {
    const dirent* next = folder.next_entry();
    return next != nullptr ? (*into = *next).d_reclen : 0;
  });
}

}  // namespace simclock::schedules
