#include "base/file_descriptor.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cerrno>

#include "base/anchored.h"
#include "base/disk_wait.h"
#include "base/error.h"
#include "base/link_counts.h"
#include "base/on_exit.h"
#include "base/throwaway_run.h"

namespace simclock {
namespace {

void write_then_rename(const std::filesystem::path& path, ByteView contents, bool sync, unsigned mode = 0644) {
  const auto partial = path.string() + ".partial";
  // What has that name may be a link to some other file.
  unlink(anchored::Path(partial).c_str());
  const auto file = FileDescriptor::open(partial, O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW, mode);
  file.write_all(contents);
  if (sync && !is_throwaway_run() && fsync(file.get()) != 0) {
    throw_errno("cannot sync " + path.string());
  }
  anchored::rename(partial, path);
}

}  // namespace

FileDescriptor::~FileDescriptor() {
  if (number_ >= 0) {
    close(number_);
  }
}

FileDescriptor FileDescriptor::open(const std::filesystem::path& path, int flags, unsigned mode) {
  const anchored::Path place(path);
  FileDescriptor file(::open(place.c_str(), flags | O_CLOEXEC, mode));
  if (!file) {
    throw_errno("cannot open " + path.string());
  }
  return file;
}

void FileDescriptor::seek(uint64_t offset) const {
  if (lseek(number_, static_cast<off_t>(offset), SEEK_SET) < 0) {
    throw_errno("cannot seek");
  }
}

void FileDescriptor::write_all(ByteView bytes) const {
  while (!bytes.empty()) {
    const ssize_t written = TEMP_FAILURE_RETRY(write(number_, bytes.data(), bytes.size()));
    if (written < 0) {
      throw_errno("cannot write");
    }
    bytes = bytes.subspan(written);
  }
}

size_t FileDescriptor::read_fully(MutableByteView bytes) const {
  size_t done = 0;
  while (done < bytes.size()) {
    const ssize_t got = TEMP_FAILURE_RETRY(read(number_, bytes.data() + done, bytes.size() - done));
    if (got < 0) {
      throw_errno("cannot read");
    }
    if (got == 0) {
      break;
    }
    done += got;
  }
  return done;
}

HostPipe::HostPipe() {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    throw_errno("cannot make a pipe");
  }
  reader = FileDescriptor(ends[0]);
  writer = FileDescriptor(ends[1]);
}

std::string read_file(const std::filesystem::path& path) {
  const auto file = FileDescriptor::open(path, O_RDONLY);
  std::string contents;
  // Files in /proc and pipes have no size, so the buffer grows until a read comes up short.
  struct stat status {};
  const size_t stated = fstat(file.get(), &status) == 0 && S_ISREG(status.st_mode) ? status.st_size : 0;
  size_t size = 0;
  while (size == contents.size()) {
    contents.resize(std::max(size * 2 + 4096, stated + 1));
    size += file.read_fully({reinterpret_cast<uint8_t*>(contents.data()) + size, contents.size() - size});
  }
  contents.resize(size);
  return contents;
}

void replace_file(const std::filesystem::path& path, ByteView contents) { write_then_rename(path, contents, false); }

void write_file_durably(const std::filesystem::path& path, ByteView contents) {
  write_file_durably_with_mode(path, contents, 0644);
}

void write_file_durably_with_mode(const std::filesystem::path& path, ByteView contents, unsigned mode) {
  const DiskWait waiting(path);
  write_then_rename(path, contents, true, mode);
  sync_path(std::filesystem::absolute(path).parent_path());
}

bool share_file(const std::filesystem::path& file, const std::filesystem::path& as) {
  const DiskWait waiting(as);
  if (link(file.c_str(), as.c_str()) == 0) {
    // Whoever changes a file in place asks its link count whether it is shared, so no link may be hidden from that.
    if (is_link_counted(file, as)) {
      return true;
    }
    check_call(unlink(as.c_str()), "cannot remove " + as.string());
  } else if (errno != EPERM && errno != EOPNOTSUPP && errno != ENOSYS && errno != EMLINK && errno != EXDEV) {
    throw_errno("cannot link " + as.string());
  }
  const std::filesystem::path partial = as.parent_path() / (".simclock-copy-" + std::to_string(gettid()) + ".partial");
  const OnExit tidy([&] { unlink(partial.c_str()); });
  std::filesystem::copy_file(file, partial, std::filesystem::copy_options::overwrite_existing);
  std::filesystem::rename(partial, as);
  return false;
}

void detach_from_hard_links(const std::filesystem::path& path) {
  struct stat status {};
  if (lstat(anchored::Path(path).c_str(), &status) != 0 && errno != ENOENT && errno != ENOTDIR) {
    throw_errno("cannot look at " + path.string());
  }
  if (!S_ISREG(status.st_mode) || status.st_nlink == 1) {
    return;
  }
  const std::filesystem::path copy = path.string() + ".detached";
  anchored::remove(copy);
  const OnExit tidy([&] { unlink(anchored::Path(copy).c_str()); });
  anchored::copy_file(path, copy);
  sync_path(copy);
  anchored::rename(copy, path);
  sync_path(std::filesystem::absolute(path).parent_path());
}

void sync_path(const std::filesystem::path& path) {
  const DiskWait waiting(path);
  if (const auto file = FileDescriptor::open(path, O_RDONLY); !is_throwaway_run() && fsync(file.get()) != 0) {
    throw_errno("cannot sync " + path.string());
  }
}

void raise_descriptor_limit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace simclock
