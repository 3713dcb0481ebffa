#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::scenario {

// What the command line changes in a scenario file.
struct Overrides {
  std::optional<uint64_t> seed;
  std::optional<Duration> duration;
  std::optional<Duration> window;
  std::optional<uint32_t> hosts;         // How many the run has, if that is known.
  std::vector<std::string> assignments;  // Each is KEY=VALUE, such as guests.db.count=30.
  std::filesystem::path images;          // Where a Compose file's images are. Empty if not given.
};

// Scenario::as_drawn begins with this if its events belong in a file where a dollar sign starts a variable.
inline constexpr const char* kFromComposeLine = "# Translated from a Compose file.\n";

// The file - is standard input. Throws InputError, naming the file, line and cause.
Scenario load_scenario(const std::filesystem::path& file, const Overrides& overrides = {});

// The same, for `text` as if it had been read from `file`, which need not exist.
Scenario parse_scenario(const std::string& text, const std::filesystem::path& file = "scenario.yaml",
                        const Overrides& overrides = {});

}  // namespace simclock::scenario
