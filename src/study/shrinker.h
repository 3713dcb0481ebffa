#pragma once

#include <filesystem>
#include <string>

#include "study/trials.h"

namespace simclock::study {

struct Shrinking {
  std::filesystem::path results;  // Of a run that has failed.
  std::filesystem::path out;
  std::string check;  // Empty for the first that failed, or else the run's own failure.
  Trials::Limits limits;
};

// Keeps the simplest scenario so far in `out`, and reports on standard error. At the end it writes a study for CI
// beside that, if one would meet the failure. Returns the events, and what it has to say of them.
// Throws InputError if there is nothing to shrink, and std::runtime_error if the failure does not come again.
std::string shrink(const Shrinking& shrinking);

}  // namespace simclock::study
