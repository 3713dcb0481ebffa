#pragma once

#include <filesystem>
#include <functional>
#include <string>

namespace simclock::study {

// The `events` of a run as they were drawn, as YAML. Throws InputError.
std::string drawn_events(const std::filesystem::path& results);

struct Shrinking {
  std::filesystem::path results;  // Of a run that has failed.
  std::filesystem::path out;
  std::string check;   // Empty for the first that failed, or else the run's own failure.
  uint32_t cores = 0;  // For each run, if given.
  std::function<int()> interrupts;
};

// Keeps the simplest scenario so far in `out`, and reports on standard error. Returns its events.
// Throws InputError if there is nothing to shrink, and std::runtime_error if the failure does not come again.
std::string shrink(const Shrinking& shrinking);

}  // namespace simclock::study
