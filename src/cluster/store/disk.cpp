#include "cluster/store/disk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <map>
#include <mutex>

#include <sstream>

#include "base/disk_reserve.h"
#include "base/disk_wait.h"
#include "base/error.h"
#include "base/file_descriptor.h"
#include "base/file_names.h"
#include "base/on_exit.h"
#include "base/stream_hash.h"
#include "base/throwaway_run.h"

namespace simclock::cluster {

namespace {

namespace fs = std::filesystem;

bool is_absence(int error) { return error == ENOENT || error == ENOTDIR; }

bool is_bad_medium(int error) { return error == EIO || error == EBADMSG || error == EUCLEAN; }

// The device was unplugged, or the file system's server is gone.
bool is_detached(int error) {
  return error == ENODEV || error == ENXIO || error == ESTALE || error == ENOTCONN || error == ETIMEDOUT ||
         error == EHOSTDOWN;
}

// What `read` returns, or an empty value if it fails in a way that `is_tolerated` accepts.
template <class Read>
auto tolerating(bool (*is_tolerated)(int), Read read) -> decltype(read()) {
  try {
    return read();
  } catch (const std::system_error& error) {
    return is_tolerated(error.code().value()) ? decltype(read()){} : throw;
  }
}

// All zeros if it is absent.
struct stat status_of(const fs::path& path) {
  const DiskWait waiting(path);
  struct stat status {};
  if (stat(path.c_str(), &status) != 0 && !is_absence(errno)) {
    throw_errno("cannot look at " + path.string());
  }
  return status;
}

FileDescriptor open_if_there(const fs::path& file) {
  const DiskWait waiting(file);
  return tolerating(is_absence, [&] { return FileDescriptor::open(file, O_RDONLY); });
}

uint64_t fingerprint_of_readable(const fs::path& file) {
  static std::mutex mutex;
  static std::map<fs::path, std::pair<FileStamp, uint64_t>> known;
  const auto stamp = stamp_of(file);
  if (!stamp) {
    return 0;
  }
  if (const std::scoped_lock lock(mutex); known[file].first == *stamp) {
    return known[file].second;
  }
  StreamHash checksum;
  if (!read_range(file, 0, stamp->size, [&](ByteView chunk) { checksum.add(chunk); })) {
    return 0;
  }
  const std::scoped_lock lock(mutex);
  known[file] = {*stamp, checksum.value()};
  return known[file].second;
}

}  // namespace

bool is_refusal(int error) {
  return is_absence(error) || error == EACCES || error == EPERM || error == ELOOP || error == ENAMETOOLONG ||
         error == EISDIR || error == ESRCH || error == ENODEV || error == EOPNOTSUPP;
}

bool is_fault_of_disk(const std::exception& error) {
  const auto* failure = dynamic_cast<const std::system_error*>(&error);
  if (failure == nullptr) {
    return dynamic_cast<const SpoiltCopy*>(&error) != nullptr;
  }
  const int code = failure->code().value();
  return is_bad_medium(code) || is_detached(code) || is_lack_of_room(*failure) || code == ENOENT || code == EROFS;
}

std::optional<uint64_t> inode_of(const fs::path& path) {
  const struct stat status = status_of(path);
  return status.st_mode != 0 ? std::optional(status.st_ino) : std::nullopt;
}

// Machines that were installed alike give equal inodes, and folders that are made in one tick have equal births.
uint64_t identify_folder(const fs::path& folder) {
  struct statx status {};
  if (statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0) {
    throw std::system_error(errno, std::generic_category(), folder.string());
  }
  const uint64_t born = status.stx_btime.tv_sec * 1'000'000'000 + status.stx_btime.tv_nsec;
  return XXH3_64bits_withSeed(&born, sizeof born, status.stx_ino) | 1;
}

std::optional<FileStamp> stamp_of(const fs::path& file) {
  const struct stat status = status_of(file);
  if (!S_ISREG(status.st_mode)) {
    return std::nullopt;
  }
  return FileStamp{status.st_ino, static_cast<uint64_t>(status.st_size),
                   status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec, status.st_nlink};
}

std::string read_if_there(const fs::path& file) {
  const DiskWait waiting(file);
  return tolerating(is_absence, [&] { return read_file(file); });
}

std::string read_if_offered(const fs::path& file) {
  return tolerating(is_refusal, [&] { return read_file(file); });
}

std::optional<uint64_t> number_in(const fs::path& file, const std::string& label) {
  const std::string text = read_if_offered(file);
  const size_t found = text.find(label);
  uint64_t number = 0;
  if (found == std::string::npos || !(std::istringstream(text.substr(found + label.size())) >> number)) {
    return std::nullopt;
  }
  return number;
}

bool read_range(const fs::path& file, uint64_t offset, uint64_t length, const std::function<void(ByteView)>& on_chunk) {
  const FileDescriptor input = open_if_there(file);
  Bytes chunk(std::min<uint64_t>(length, kChunkBytes));
  const auto read_chunk = [&] {
    const DiskWait waiting(file);
    return check_call(
        TEMP_FAILURE_RETRY(pread(input.get(), chunk.data(), std::min<uint64_t>(length, chunk.size()), offset)),
        "cannot read " + file.string());
  };
  while (input && length > 0) {
    const ssize_t got = read_chunk();
    if (got == 0) {
      return false;
    }
    on_chunk(ByteView(chunk).first(got));
    offset += got;
    length -= got;
  }
  return static_cast<bool>(input);
}

bool read_copy(const fs::path& file, uint64_t offset, uint64_t length, const std::function<void(ByteView)>& on_chunk) {
  const uint64_t end = offset + length;
  for (std::optional<uint64_t> failed_at;; failed_at = offset) {
    bool is_taking = false;
    try {
      return read_range(file, offset, end - offset, [&](ByteView chunk) {
        is_taking = true;
        on_chunk(chunk);
        is_taking = false;
        offset += chunk.size();
      });
    } catch (const std::system_error& error) {
      if (is_taking || !is_bad_medium(error.code().value())) {
        throw;
      }
    }
    if (failed_at == offset) {
      return false;
    }
  }
}

std::string read_part(const fs::path& file, uint64_t offset, uint64_t length) {
  return tolerating(is_refusal, [&] {
    std::string part;
    read_range(file, offset, length, [&](ByteView chunk) { part += as_text(chunk); });
    return part;
  });
}

uint64_t fingerprint_of(const fs::path& file) {
  return tolerating(is_refusal, [&] { return fingerprint_of_readable(file); });
}

// Not by std::filesystem's recursion, which gives up when a folder goes while it looks.
std::vector<fs::path> list_folder(const fs::path& folder) {
  const DiskWait waiting(folder);
  return tolerating(is_absence, [&] { return std::vector<fs::path>(fs::directory_iterator(folder), {}); });
}

void drop_from_cache(const fs::path& file) { posix_fadvise(open_if_there(file).get(), 0, 0, POSIX_FADV_DONTNEED); }

void sync_or_forget(const fs::path& path) {
  const DiskWait waiting(path);
  const auto file = FileDescriptor::open(path, O_RDONLY);
  if (!is_throwaway_run() && fdatasync(file.get()) != 0) {
    const int error = errno;
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    throw std::system_error(error, std::generic_category(), "cannot sync " + path.string());
  }
}

void make_folders_for(fs::path folder, const fs::path& name) {
  for (const fs::path& part : name.parent_path()) {
    fs::create_directory(folder /= part);
  }
}

fs::path path_inside(const fs::path& folder, const std::string& name) {
  if (name.empty() || !stays_inside(name)) {
    throw std::invalid_argument(fmt::format("'{}' is not a name inside {}", name, folder.string()));
  }
  return folder / name;
}

}  // namespace simclock::cluster
