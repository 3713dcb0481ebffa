#pragma once

// The folders to which a study moves its tries at a run that cannot be resumed.

#include <filesystem>
#include <string>

namespace simclock::cluster {

inline constexpr const char* kSetAsideExtension = ".set-aside-";

inline std::filesystem::path aside_of(const std::filesystem::path& results, size_t number) {
  return results.string() + kSetAsideExtension + std::to_string(number);
}

// Any other path stays as it is.
inline std::filesystem::path before_it_was_set_aside(std::filesystem::path results) {
  const std::string extension = results.extension();
  const size_t number_at = extension.find_last_not_of("0123456789") + 1;
  return extension.substr(0, number_at) == kSetAsideExtension ? results.replace_extension() : results;
}

}  // namespace simclock::cluster
