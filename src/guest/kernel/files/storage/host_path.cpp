#include "guest/kernel/files/storage/host_path.h"

#include <dirent.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <climits>

#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/hash.h"
#include "guest/bundle_time.h"
#include "guest/kernel/files/storage/descriptor_cache.h"
#include "guest/kernel/files/storage/host_io.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

// No guest has this number.
constexpr uint64_t kHostOwner = ~uint64_t{0};

void note_opened(const std::string& path) {
  const std::string list = guest::world().folders().scratch.native() + "/" + guest::kOpenedHostFiles;
  const FileDescriptor file(open(list.c_str(), O_WRONLY | O_APPEND | O_CREAT | O_CLOEXEC, 0644));
  if (!file || write(file.get(), path.c_str(), path.size() + 1) < 0) {
    host_failed("write", list);
  }
}

// The start of a .pyc file (PEP 552). With no flags, it is valid while its source has this modification time.
struct BytecodeHeader {
  uint32_t magic;
  uint32_t flags;
  uint32_t source_time;
};

}  // namespace

Duration host_file_time() {
  return std::max<Duration>(std::chrono::seconds(guest::world().scenario().epoch_seconds) - 24h, 0s);
}

HostPath HostPath::operator/(std::string_view name) const {
  std::string path;
  path.reserve(path_.size() + 1 + name.size());
  path.append(path_).append("/").append(name);
  return {bundled_, std::move(path)};
}

std::string HostPath::on_this_host() const {
  if (bundled_) {
    return guest::world().folders().bundle.native() + path_;
  }
  return path_.empty() ? "/" : path_;
}

// Guests on healthy hosts would soon record the effects of a wrong answer, so the worker ends before it is given.
// A change moves the time before it shows, so a check that follows a read vouches for that read.
void HostPath::check_as_unpacked(int descriptor) const {
  if (!bundled_) {
    return;
  }
  struct stat status {};
  const bool sound = descriptor < 0 ? guest::has_bundle_time(on_this_host())
                                    : fstat(descriptor, &status) == 0 && status.st_mtime == guest::kBundleTime;
  if (!sound) {
    fatal(on_this_host() + " was removed or changed");
  }
}

Errno HostPath::refusal(std::string_view doing) const {
  const int code = errno;
  if (code != ENOENT && code != EACCES && code != EPERM && code != ENOTDIR && code != ENAMETOOLONG) {
    host_failed(doing, on_this_host());
  }
  if (bundled_) {
    if (path_.empty() || code == EACCES || code == EPERM) {
      host_failed(doing, on_this_host());
    }
    HostPath(true, path_.substr(0, path_.rfind('/'))).check_as_unpacked();
  }
  return Errno{code};
}

// The host's logs differ on every host, and servers want to append to them, so guests get only their folders.
bool HostPath::shows(uint32_t mode) const {
  const bool among_logs = !bundled_ && (path_ == "/var/log" || path_.starts_with("/var/log/"));
  return S_ISDIR(mode) || S_ISLNK(mode) || (S_ISREG(mode) && !among_logs);
}

Result<HostPath::Facts> HostPath::facts() const {
  struct stat status {};
  if (lstat(on_this_host().c_str(), &status) != 0) {
    return errno == EACCES && !bundled_ ? Errno{ENOENT} : refusal("look at");
  }
  check_as_unpacked();
  if (!shows(status.st_mode)) {
    return Errno{ENOENT};
  }
  return Facts{status.st_mode, static_cast<uint64_t>(status.st_size)};
}

Result<std::string> HostPath::link_target() const {
  std::array<char, PATH_MAX> target;
  const ssize_t size = readlink(on_this_host().c_str(), target.data(), target.size());
  if (size < 0) {
    return refusal("read the link");
  }
  return std::string(target.data(), size);
}

Result<std::vector<NameAndType>> HostPath::list() const {
  const FileDescriptor folder(open(on_this_host().c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  std::vector<NameAndType> names;
  if (!folder && errno == EACCES && !bundled_) {
    return names;
  }
  if (!folder) {
    return refusal("list");
  }
  alignas(dirent64) std::array<char, kChunkBytes> batch;
  while (const ssize_t size = getdents64(folder.get(), batch.data(), batch.size())) {
    if (size < 0) {
      return refusal("list");
    }
    for (ssize_t at = 0; at < size;) {
      const auto& entry = *reinterpret_cast<const dirent64*>(batch.data() + at);
      at += entry.d_reclen;
      const std::string_view name = entry.d_name;
      uint32_t type = DTTOIF(entry.d_type);
      if (entry.d_type == DT_UNKNOWN) {
        const auto known = (*this / name).facts();
        type = known ? known->mode & S_IFMT : 0;
      }
      if (name != "." && name != ".." && shows(type)) {
        names.push_back({std::string(name), type});
      }
    }
  }
  check_as_unpacked(folder.get());
  return names;
}

Result<int> HostPath::descriptor() const {
  const descriptor_cache::Key key{kHostOwner - (bundled_ ? 1 : 0), hash64(as_view(path_))};
  int descriptor = descriptor_cache::find(key);
  if (descriptor < 0) {
    descriptor = open(on_this_host().c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) {
      return refusal("open");
    }
    check_as_unpacked(descriptor);
    descriptor_cache::insert(key, descriptor);
    if (!bundled_) {
      note_opened(path_);
    }
  }
  return descriptor;
}

int HostPath::reopen() const {
  const Result<int> opened = descriptor();
  if (!opened) {
    errno = opened.error().code;
    host_failed("reopen", on_this_host());
  }
  return *opened;
}

void HostPath::read(uint64_t offset, MutableByteView bytes) const {
  const int file = reopen();
  if (!read_exactly(file, offset, bytes)) {
    host_failed("read", on_this_host());
  }
  check_as_unpacked(file);
  if (offset < sizeof(BytecodeHeader) && !bundled_ && path_.ends_with(".pyc")) {
    restamp_bytecode(offset, bytes);
  }
}

// Python's compiled files hold their source's modification time, and guests see another. Where the two agree on the
// host, they are made to agree in the guest, or Python would compile its whole library again in every guest.
void HostPath::restamp_bytecode(uint64_t offset, MutableByteView bytes) const {
  constexpr std::string_view kCacheFolder = "/__pycache__/";
  const size_t folder = path_.rfind(kCacheFolder);
  BytecodeHeader header{};
  if (folder == std::string::npos || !read_exactly(reopen(), 0, mutable_bytes_of(header)) || header.flags != 0) {
    return;
  }
  const size_t name = folder + kCacheFolder.size();
  const std::string source = path_.substr(0, folder + 1) + path_.substr(name, path_.find('.', name) - name) + ".py";
  struct stat status {};
  if (stat(source.c_str(), &status) != 0 || static_cast<uint32_t>(status.st_mtime) != header.source_time) {
    return;
  }
  header.source_time = host_file_time() / 1s;
  const ByteView restamped = bytes_of(header).subspan(offset);
  std::copy_n(restamped.begin(), std::min(restamped.size(), bytes.size()), bytes.begin());
}

}  // namespace simclock::kernel
