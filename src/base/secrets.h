#pragma once

// What an agent keeps from guests. It is known by its contents and not by its path, so every copy is kept from them
// too, and all the agents of a machine give the same answers.

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/scratch_bytes.h"

namespace simclock {

// Every key is this and then so many hexadecimal digits, so that it is known whoever's it is.
inline constexpr std::string_view kKeyPrefix = "simclock-key-";
inline constexpr size_t kKeyDigits = 51;

[[nodiscard]] bool is_key(std::string_view text);

// Looks for a key anywhere in a file, whose bytes are given in order. It knows one as text, in UTF-16, in hexadecimal
// and in base64, on any number of lines. It also looks into the start of an archive or a compressed file.
class KeyFinder {
 public:
  void add(std::string_view bytes);
  // Call one of these once all are given. The second reads them again if they are an archive, to unpack all of it.
  // They fill that file from `start` on.
  [[nodiscard]] bool has_found() const;
  [[nodiscard]] bool has_found_in_whole(int descriptor, uint64_t start = 0) const;
  [[nodiscard]] bool is_of_archive() const { return packed_.has_value(); }

 private:
  std::string tail_;  // Where a key that the last bytes cut off would begin.
  std::string start_;
  std::optional<ScratchBytes> packed_;  // Much more of the start, if that shows the file to be packed.
  size_t packed_bytes_ = 0;
  bool has_found_ = false;
};

[[nodiscard]] bool holds_key(std::string_view bytes);

// The folder of an agent's runs has this name, and lies beside a file with the second.
inline constexpr std::string_view kRunsFolder = "runs";
inline constexpr std::string_view kRunsFolderMark = ".runs-are-hidden-from-guests";
// A bind mount shows it under any name and without that file, so its mode marks it too. Sticky means nothing on a
// folder that only its owner can enter.
inline constexpr unsigned kRunsFolderMode = 01700;

// Whether it is such a folder, or one run's. `is_there` is asked about a path.
[[nodiscard]] bool holds_agents_runs(const std::string& folder, unsigned mode,
                                     const std::function<bool(const std::string&)>& is_there);

}  // namespace simclock
