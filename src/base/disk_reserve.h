#pragma once

// Who gives way on a host's disk. A new checkpoint does so first, then guests' files and the copies that a recovery
// fetches, so that the last of the room is left to records and votes.

#include <algorithm>
#include <cerrno>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <mutex>
#include <string_view>
#include <system_error>

namespace simclock {

// What a run can do without, a new checkpoint, must leave this much of a disk to what it cannot: its records and votes.
inline constexpr uint64_t kDiskReserve = 24 << 20;
// And what a recovery needs must leave this much.
inline constexpr uint64_t kLastDiskReserve = 8 << 20;

// Records in turn must leave this much, so that the host can still vote.
inline constexpr uint64_t kVotesDiskReserve = 3 << 20;
// With less it cannot be relied on to.
inline constexpr uint64_t kLeastDiskToVote = 1 << 20;

// A file system that does not tell its size has no limit.
struct DiskSpace {
  static constexpr uint64_t kNoLimit = std::numeric_limits<int64_t>::max() >> 16;

  uint64_t free_bytes = kNoLimit;
  uint64_t size_bytes = kNoLimit;
};

DiskSpace disk_space(const std::filesystem::path& place);
// What removing all that is in the folder would free. What goes meanwhile, or cannot be read, counts for nothing.
uint64_t bytes_taken_by(const std::filesystem::path& folder);

// Guests' files stop their worker if less than this is free. A disk that other things have nearly filled may still have
// room for a small run.
inline uint64_t kept_from_files(uint64_t disk_bytes, uint64_t file_bytes) {
  constexpr uint64_t kKeptShare = 8;
  constexpr uint64_t kMostKeptBytes = uint64_t{2} << 30;
  return std::min({disk_bytes / kKeptShare, kMostKeptBytes, file_bytes});
}

// What must stay free on a disk that has these bytes of guests' files.
inline uint64_t kept_from_recoveries(uint64_t disk_bytes, uint64_t file_bytes) {
  return std::max(kLastDiskReserve, kept_from_files(disk_bytes, file_bytes));
}
inline uint64_t kept_from_checkpoints(uint64_t disk_bytes, uint64_t file_bytes) {
  return std::max(kDiskReserve, kept_from_files(disk_bytes, file_bytes) * 3 / 2);
}

inline bool fits_beside_reserve(const std::filesystem::path& place, uint64_t bytes) {
  return disk_space(place).free_bytes >= bytes + kDiskReserve;
}

[[noreturn]] inline void throw_no_room() { throw std::system_error(ENOSPC, std::generic_category()); }

// For every write of one new checkpoint, by any thread. Guests run on meanwhile, and one that finds too little room for
// its files ends its worker.
class CheckpointRoom {
 public:
  explicit CheckpointRoom(std::filesystem::path guests_files = {}) : guests_files_(std::move(guests_files)) {}

  // Throws as for a full disk.
  void demand(const std::filesystem::path& place, uint64_t bytes);

 private:
  std::filesystem::path guests_files_;
  std::once_flag measured_;
  uint64_t file_bytes_ = 0;
};

struct NoRoomForRecords : std::system_error {
  NoRoomForRecords() : std::system_error(ENOSPC, std::generic_category(), "the records would fill its disk") {}
};

// A disk that is full already has been filled by something else, and the write is left to fail.
inline void demand_room_for_records(const std::filesystem::path& place, uint64_t bytes) {
  if (const uint64_t free = disk_space(place).free_bytes;
      free >= kLeastDiskToVote && free < bytes + kVotesDiskReserve) {
    throw NoRoomForRecords();
  }
}

inline bool is_lack_of_room(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

}  // namespace simclock
