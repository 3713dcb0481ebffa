#pragma once

#include <cstdlib>
#include <filesystem>

#include "base/error.h"

namespace simclock {

// Where this user keeps what can be made again. It may not exist yet. Throws InputError.
inline std::filesystem::path cache_folder() {
  if (const char* cache = std::getenv("XDG_CACHE_HOME"); cache != nullptr && *cache != 0) {
    return std::filesystem::absolute(cache) / "simclock";
  }
  if (const char* home = std::getenv("HOME"); home != nullptr && *home != 0) {
    return std::filesystem::absolute(home) / ".cache/simclock";
  }
  throw InputError("images and the VM kernel are cached under XDG_CACHE_HOME or HOME, and neither is set");
}

}  // namespace simclock
