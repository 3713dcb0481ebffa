#pragma once

// The account of room on a host's disk. Every writer asks it, and says what the room is for. What a run can do without
// gives way first, then guests' files, so that the last of the room is left to records and votes.

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <climits>
#include <cstdint>
#include <filesystem>
#include <limits>
#include <optional>
#include <system_error>
#include <utility>

namespace simclock {

enum class RoomFor : uint8_t {
  kSpare,       // What a run can do without: a new checkpoint, parity, or one more copy of a file.
  kRecovery,    // The copies that a recovery fetches.
  kFiles,       // Guests' files.
  kCompaction,  // Copies of blocks, which free more than they take.
  kRecords,     // Logs, and the files that guests leave.
};

// The least that spare things, copies and records leave free.
inline constexpr uint64_t kDiskReserve = 24 << 20;
inline constexpr uint64_t kLastDiskReserve = 8 << 20;
inline constexpr uint64_t kVotesDiskReserve = 3 << 20;
// With less, a host cannot be relied on to vote.
inline constexpr uint64_t kLeastDiskToVote = 1 << 20;

// A file system that does not tell its size has no limit. One that is running out of inodes shows less room.
struct DiskSpace {
  static constexpr uint64_t kNoLimit = std::numeric_limits<int64_t>::max() >> 16;

  uint64_t free_bytes = kNoLimit;
  uint64_t size_bytes = kNoLimit;
};

DiskSpace disk_space(const std::filesystem::path& place);
// What removing all that is in the folder would free. What goes meanwhile, or cannot be read, counts for nothing.
uint64_t bytes_taken_by(const std::filesystem::path& folder);
// The same with the files that have other names too.
uint64_t bytes_held_in(const std::filesystem::path& folder);

// What must stay free on a disk that has these bytes of guests' files. A disk that other things have nearly filled may
// still have room for a small run.
uint64_t kept_from(RoomFor purpose, uint64_t disk_bytes, uint64_t file_bytes);

// One store of guests' files in the account. It lies in memory that an agent shares with its workers.
struct RoomTally {
  std::atomic<uint64_t> stored_bytes;
  // Both only grow, so that a writer can tell whether another has come and gone while it looked at the disk.
  std::atomic<uint64_t> reserved_bytes;
  std::atomic<uint64_t> settled_bytes;
  // What its run's checkpoints have taken counts towards the room that files must leave for them. It may be empty.
  std::array<char, PATH_MAX> checkpoints_folder;
};

// While it lives, this process's writers leave room for that store, whichever run they work for.
class CountedStore {
 public:
  explicit CountedStore(const RoomTally& tally);
  CountedStore(const CountedStore&) = delete;
  ~CountedStore();

 private:
  friend uint64_t room_for(RoomFor purpose, const std::filesystem::path& place);

  const RoomTally& tally_;
  CountedStore* next_;
};

// The account's refusal. A disk's own is a plain std::system_error.
struct NoRoom : std::system_error {
  explicit NoRoom(RoomFor purpose);
};

// Whether the account has refused, or the disk itself.
bool is_lack_of_room(const std::exception& error);
// The disk has refused what the account allowed, as under a quota.
inline bool is_unforeseen_lack_of_room(const std::exception& error) {
  return is_lack_of_room(error) && dynamic_cast<const NoRoom*>(&error) == nullptr;
}

// These are for those who ask again for each small part that they write.
uint64_t room_for(RoomFor purpose, const std::filesystem::path& place);
inline bool has_room(RoomFor purpose, const std::filesystem::path& place, uint64_t bytes) {
  return room_for(purpose, place) >= std::max<uint64_t>(bytes, 1);
}
inline void demand_room(RoomFor purpose, const std::filesystem::path& place, uint64_t bytes) {
  has_room(purpose, place, bytes) ? void() : throw NoRoom(purpose);
}

// Room that one of a store's writers is taking, and that the disk may not show yet.
class Reservation {
 public:
  static std::optional<Reservation> take(RoomTally& tally, RoomFor purpose, const std::filesystem::path& place,
                                         uint64_t bytes);
  // For one who is freeing room, so that others wait for that before they give up.
  static Reservation for_removal(RoomTally& tally);

  Reservation(Reservation&& other) noexcept : tally_(other.tally_), bytes_(std::exchange(other.bytes_, 0)) {}
  ~Reservation() { tally_.settled_bytes += bytes_; }

 private:
  Reservation(RoomTally& tally, uint64_t bytes) : tally_(tally), bytes_(bytes) {}

  RoomTally& tally_;
  uint64_t bytes_;
};

}  // namespace simclock
