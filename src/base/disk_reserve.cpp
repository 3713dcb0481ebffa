#include "base/disk_reserve.h"

#include <sys/stat.h>
#include <sys/statvfs.h>

namespace simclock {

namespace fs = std::filesystem;

namespace {

enum class Linked : uint8_t { kLeftOut, kCounted };

uint64_t bytes_in(const fs::path& folder, Linked linked) {
  uint64_t bytes = 0;
  std::error_code error;
  for (fs::directory_iterator file(folder, error); !error && file != fs::directory_iterator(); file.increment(error)) {
    if (struct stat status{}; lstat(file->path().c_str(), &status) == 0 &&
                              (S_ISDIR(status.st_mode) || status.st_nlink == 1 || linked == Linked::kCounted)) {
      bytes += S_ISDIR(status.st_mode) ? bytes_in(file->path(), linked) : status.st_blocks * S_BLKSIZE;
    }
  }
  return bytes;
}

}  // namespace

DiskSpace disk_space(const fs::path& place) {
  struct statvfs disk {};
  if (statvfs(place.c_str(), &disk) != 0 || disk.f_blocks == 0) {
    return {};
  }
  return {disk.f_bavail * disk.f_frsize, disk.f_blocks * disk.f_frsize};
}

uint64_t bytes_taken_by(const fs::path& folder) { return bytes_in(folder, Linked::kLeftOut); }

void CheckpointRoom::demand(const fs::path& place, uint64_t bytes) {
  const DiskSpace space = disk_space(place);
  // Guests may have very many files.
  if (space.free_bytes < bytes + kept_from_checkpoints(space.size_bytes, DiskSpace::kNoLimit)) {
    // Guests demand room for the packs that an earlier checkpoint shares with them too.
    std::call_once(measured_, [this] { file_bytes_ = bytes_in(guests_files_, Linked::kCounted); });
    if (space.free_bytes < bytes + kept_from_checkpoints(space.size_bytes, file_bytes_)) {
      throw_no_room();
    }
  }
}

}  // namespace simclock
