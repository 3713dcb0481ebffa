#pragma once

#include <fcntl.h>
#include <sys/stat.h>

#include <array>
#include <filesystem>

#include "base/error.h"

namespace simclock::guest {

// The modification time of everything in a sound bundle, by which a worker can tell what has changed since it was made.
inline constexpr time_t kBundleTime = 946'684'800;

inline bool has_bundle_time(const std::filesystem::path& path) {
  struct stat status {};
  return lstat(path.c_str(), &status) == 0 && status.st_mtime == kBundleTime;
}

inline void give_bundle_time(const std::filesystem::path& path) {
  const std::array<timespec, 2> times{{{0, UTIME_OMIT}, {kBundleTime, 0}}};
  if (utimensat(AT_FDCWD, path.c_str(), times.data(), 0) != 0) {
    throw_errno("cannot unpack " + path.string());
  }
}

}  // namespace simclock::guest
