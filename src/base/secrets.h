#pragma once

// What an agent keeps from guests. It is known by its contents and not by its path, so every copy is kept from them
// too, and all the agents of a machine give the same answers.

#include <string>
#include <string_view>

namespace simclock {

// Every key is this and then so many hexadecimal digits, so that it is known whoever's it is.
inline constexpr std::string_view kKeyPrefix = "simclock-key-";
inline constexpr size_t kKeyDigits = 51;

[[nodiscard]] bool is_key(std::string_view text);

// Looks for a key anywhere in a file, whose bytes are given in order.
class KeyFinder {
 public:
  void add(std::string_view bytes);
  [[nodiscard]] bool has_found() const { return has_found_; }

 private:
  std::string tail_;  // Where a key that the last bytes cut off would begin.
  bool has_found_ = false;
};

// The folder of an agent's runs has this name, and lies beside a file with the second.
inline constexpr std::string_view kRunsFolder = "runs";
inline constexpr std::string_view kRunsFolderMark = ".runs-are-hidden-from-guests";
// A bind mount shows it under any name and without that file, so its mode marks it too. Sticky means nothing on a
// folder that only its owner can enter.
inline constexpr unsigned kRunsFolderMode = 01700;

}  // namespace simclock
