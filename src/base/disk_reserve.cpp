#include "base/disk_reserve.h"

#include <sys/stat.h>
#include <sys/statvfs.h>

#include <mutex>

namespace simclock {

namespace fs = std::filesystem;

namespace {

// An agent has one data folder, and a worker one store.
std::mutex counted_stores_mutex;
std::atomic<CountedStore*> first_counted_store;

uint64_t room_beside(const DiskSpace& disk, uint64_t kept) { return disk.free_bytes - std::min(disk.free_bytes, kept); }

uint64_t bytes_in(const fs::path& folder, nlink_t most_names) {
  uint64_t bytes = 0;
  std::error_code error;
  for (fs::directory_iterator file(folder, error); !error && file != fs::directory_iterator(); file.increment(error)) {
    if (struct stat status{};
        lstat(file->path().c_str(), &status) == 0 && (S_ISDIR(status.st_mode) || status.st_nlink <= most_names)) {
      bytes += S_ISDIR(status.st_mode) ? bytes_in(file->path(), most_names) : status.st_blocks * S_BLKSIZE;
    }
  }
  return bytes;
}

}  // namespace

DiskSpace disk_space(const fs::path& place) {
  // So the last inodes are kept for the same writers as the last bytes.
  constexpr uint64_t kFewInodes = 128;
  constexpr uint64_t kBytesForAnInode = 256 << 10;
  struct statvfs disk {};
  if (statvfs(place.c_str(), &disk) != 0 || disk.f_blocks == 0) {
    return {};
  }
  const bool has_few_inodes = disk.f_files > 0 && disk.f_favail < kFewInodes;
  return {std::min(disk.f_bavail * disk.f_frsize, has_few_inodes ? disk.f_favail * kBytesForAnInode : UINT64_MAX),
          disk.f_blocks * disk.f_frsize};
}

uint64_t bytes_taken_by(const fs::path& folder) { return bytes_in(folder, 1); }

uint64_t bytes_held_in(const fs::path& folder) { return bytes_in(folder, std::numeric_limits<nlink_t>::max()); }

uint64_t kept_from(RoomFor purpose, uint64_t disk_bytes, uint64_t file_bytes) {
  constexpr uint64_t kKeptShare = 8;
  constexpr uint64_t kMostKeptBytes = uint64_t{2} << 30;
  const uint64_t from_files = std::min({disk_bytes / kKeptShare, kMostKeptBytes, file_bytes});
  switch (purpose) {
    case RoomFor::kSpare:
      return std::max(kDiskReserve, from_files * 3 / 2);
    case RoomFor::kRecovery:
      return std::max(kLastDiskReserve, from_files);
    case RoomFor::kFiles:
      return std::max(kVotesDiskReserve, from_files);
    case RoomFor::kCompaction:
      return kLastDiskReserve;
    case RoomFor::kRecords:
      break;
  }
  return kVotesDiskReserve;
}

CountedStore::CountedStore(const RoomTally& tally) : tally_(tally) {
  const std::scoped_lock lock(counted_stores_mutex);
  next_ = first_counted_store.exchange(this);  // NOLINT(cppcoreguidelines-prefer-member-initializer)
}

CountedStore::~CountedStore() {
  const std::scoped_lock lock(counted_stores_mutex);
  for (CountedStore* each = first_counted_store; each != nullptr; each = each->next_) {
    each->next_ = each->next_ == this ? next_ : each->next_;
  }
  if (first_counted_store == this) {
    first_counted_store = next_;
  }
}

NoRoom::NoRoom(RoomFor purpose)
    : std::system_error(ENOSPC, std::generic_category(),
                        purpose == RoomFor::kRecords ? "the records would fill its disk" : "its disk is too full") {}

bool is_lack_of_room(const std::exception& error) {
  const auto* failure = dynamic_cast<const std::system_error*>(&error);
  return failure != nullptr && (failure->code().value() == ENOSPC || failure->code().value() == EDQUOT);
}

uint64_t room_for(RoomFor purpose, const fs::path& place) {
  uint64_t stored = 0;
  uint64_t unsettled = 0;
  // Records come before what others have reserved.
  if (purpose != RoomFor::kRecords && first_counted_store != nullptr) {
    const std::scoped_lock lock(counted_stores_mutex);
    for (const CountedStore* each = first_counted_store; each != nullptr; each = each->next_) {
      const uint64_t settled = each->tally_.settled_bytes;
      unsettled += each->tally_.reserved_bytes - settled;
      stored += each->tally_.stored_bytes;
    }
  }
  const DiskSpace disk = disk_space(place);
  return room_beside(disk, unsettled + kept_from(purpose, disk.size_bytes, stored));
}

std::optional<Reservation> Reservation::take(RoomTally& tally, RoomFor purpose, const fs::path& place, uint64_t bytes) {
  bytes = std::max<uint64_t>(bytes, 1);
  for (;;) {
    const uint64_t settled = tally.settled_bytes;
    uint64_t reserved = tally.reserved_bytes;
    const uint64_t wanted = reserved - settled + bytes;
    DiskSpace disk = disk_space(place);
    uint64_t kept = kept_from(purpose, disk.size_bytes, tally.stored_bytes);
    if (room_beside(disk, kept) < wanted && purpose == RoomFor::kFiles && kept > kLastDiskReserve) {
      kept -= std::min(kept - kLastDiskReserve, bytes_taken_by(tally.checkpoints_folder.data()));
      disk = disk_space(place);  // A checkpoint may have gone meanwhile.
    }
    if (room_beside(disk, kept) < wanted) {
      return std::nullopt;
    }
    if (tally.reserved_bytes.compare_exchange_strong(reserved, reserved + bytes)) {
      return Reservation(tally, bytes);
    }
  }
}

Reservation Reservation::for_removal(RoomTally& tally) {
  ++tally.reserved_bytes;
  return {tally, 1};
}

}  // namespace simclock
