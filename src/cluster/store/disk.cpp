#include "cluster/store/disk.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <mutex>

#include "base/disk_wait.h"
#include "base/file_descriptor.h"
#include "cluster/store/checksum.h"

namespace simclock::cluster {

namespace fs = std::filesystem;

std::optional<FileStamp> stamp_of(const fs::path& file) {
  struct stat status {};
  if (stat(file.c_str(), &status) != 0 || !S_ISREG(status.st_mode)) {
    return std::nullopt;
  }
  return FileStamp{status.st_ino, static_cast<uint64_t>(status.st_size),
                   status.st_ctim.tv_sec * 1'000'000'000 + status.st_ctim.tv_nsec};
}

std::string read_if_there(const fs::path& file) {
  try {
    return read_file(file);
  } catch (const std::system_error&) {
    return {};
  }
}

bool read_range(const fs::path& file, uint64_t offset, uint64_t length, const std::function<void(ByteView)>& on_chunk) {
  const FileDescriptor input(open(file.c_str(), O_RDONLY | O_CLOEXEC));
  Bytes chunk(std::min<uint64_t>(length, kChunkBytes));
  while (input && length > 0) {
    const ssize_t got = pread(input.get(), chunk.data(), std::min<uint64_t>(length, chunk.size()), offset);
    if (got <= 0) {
      return false;
    }
    on_chunk(ByteView(chunk).first(got));
    offset += got;
    length -= got;
  }
  return static_cast<bool>(input);
}

std::string read_part(const fs::path& file, uint64_t offset, uint64_t length) {
  std::string part;
  read_range(file, offset, length, [&](ByteView chunk) { part += as_text(chunk); });
  return part;
}

uint64_t fingerprint_of(const fs::path& file) {
  static std::mutex mutex;
  static std::map<fs::path, std::pair<FileStamp, uint64_t>> known;
  const auto stamp = stamp_of(file);
  if (!stamp) {
    return 0;
  }
  if (const std::scoped_lock lock(mutex); known[file].first == *stamp) {
    return known[file].second;
  }
  Checksum checksum;
  if (!read_range(file, 0, stamp->size, [&](ByteView chunk) { checksum.add(chunk); })) {
    return 0;
  }
  const std::scoped_lock lock(mutex);
  known[file] = {*stamp, checksum.value()};
  return known[file].second;
}

void sync_or_forget(const fs::path& path) {
  const DiskWait waiting(path);
  const auto file = FileDescriptor::open(path, O_RDONLY);
  if (fdatasync(file.get()) != 0) {
    const int error = errno;
    posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
    throw std::system_error(error, std::generic_category(), "cannot sync " + path.string());
  }
}

fs::path path_inside(const fs::path& folder, const std::string& name) {
  const fs::path relative(name);
  if (name.empty() || relative.is_absolute() || name.find('\0') != std::string::npos ||
      std::find(relative.begin(), relative.end(), "..") != relative.end()) {
    throw std::invalid_argument(fmt::format("'{}' is not a name inside {}", name, folder.string()));
  }
  return folder / relative;
}

}  // namespace simclock::cluster
