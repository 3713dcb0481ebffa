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
  // As earlier releases, `openssl rand` and `uuidgen` make them. Any other secret without the prefix may well occur in
  // a library by chance.
  uint64_t is_random_token = 0;
};

// A key that simclock makes is this and then so many hexadecimal digits, so that it is known whoever's it is.
inline constexpr std::string_view kKeyPrefix = "simclock-key-";
inline constexpr size_t kKeyDigits = 51;

// Looks for such a key anywhere in a file, whose bytes are given in order, and for `own` if that is a random token.
class KeyFinder {
 public:
  explicit KeyFinder(const SecretMark& own) : own_(own) {}

  void add(std::string_view bytes);
  [[nodiscard]] bool has_found() const { return has_found_; }

 private:
  [[nodiscard]] bool is_in(std::string_view text) const;

  SecretMark own_;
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
