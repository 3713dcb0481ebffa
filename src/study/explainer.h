#pragma once

#include <filesystem>
#include <string>

#include "base/time.h"
#include "study/trials.h"

namespace simclock::study {

struct Explaining {
  std::filesystem::path results;  // Of a run that has failed.
  std::string check;              // Empty for the first that failed, or else the run's own failure.
  uint32_t runs = 8;              // So many must all fail for an instant to count as too late.
  Duration within = 1ms;
  Trials::Limits limits;
};

// Returns what it has found, for people, and reports its progress on standard error. Throws InputError if there is
// nothing to explain, and std::runtime_error if the run does not repeat.
std::string explain(const Explaining& explaining);

}  // namespace simclock::study
