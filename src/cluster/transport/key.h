#pragma once

#include <array>
#include <cstdint>
#include <filesystem>
#include <string>
#include <string_view>

#include "base/bytes.h"

namespace simclock::cluster {

// The secret that a cluster's agents and coordinators share. Whoever has it can run programs on every host.
class Key {
 public:
  explicit Key(std::string_view text);

  // Throws InputError if the file cannot be read, or is not from `keygen`. Guests could not be kept from any other key.
  static Key load(const std::filesystem::path& file);

  [[nodiscard]] ByteView bytes() const { return bytes_; }

 private:
  std::array<uint8_t, 32> bytes_{};
};

// The text of a fresh key file.
std::string generate_key_text();

// Makes a key file that only its owner can read. Throws InputError if `file` exists.
void create_key_file(const std::filesystem::path& file);

// From the operating system, so never for anything that a guest sees.
uint64_t random_id();

}  // namespace simclock::cluster
