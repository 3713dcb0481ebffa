#pragma once

#include <sys/statvfs.h>

#include <cerrno>
#include <cstdint>
#include <filesystem>
#include <system_error>

namespace simclock {

// What a run can do without, a new checkpoint, must leave this much of a disk to what it cannot: its records and votes.
inline constexpr uint64_t kDiskReserve = 24 << 20;

inline bool fits_beside_reserve(const std::filesystem::path& place, uint64_t bytes) {
  struct statvfs disk {};
  return statvfs(place.c_str(), &disk) != 0 || disk.f_blocks == 0 ||
         disk.f_bavail * disk.f_frsize >= bytes + kDiskReserve;
}

[[noreturn]] inline void throw_no_room() { throw std::system_error(ENOSPC, std::generic_category()); }

inline bool is_lack_of_room(const std::system_error& error) {
  return error.code().value() == ENOSPC || error.code().value() == EDQUOT;
}

}  // namespace simclock
