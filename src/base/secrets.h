#pragma once

// What an agent keeps from guests. It is known by its contents and not by its path, so every copy is kept from them
// too, and all the agents of a machine give the same answers.

#include <cstdint>
#include <string>
#include <string_view>

namespace simclock {

// Tells a secret without holding it.
struct SecretMark {
  static SecretMark of(std::string_view secret);

  // Throws std::system_error.
  [[nodiscard]] bool begins_file(int descriptor) const;

  uint64_t length = 0;
  uint64_t hash = 0;
};

// The folder of an agent's runs has this name, and lies beside a file with the second.
inline constexpr std::string_view kRunsFolder = "runs";
inline constexpr std::string_view kRunsFolderMark = ".runs-are-hidden-from-guests";

}  // namespace simclock
