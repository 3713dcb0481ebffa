#pragma once

#include <string>

#include "base/time.h"

namespace simclock::tester {

// Times count from the start of the run.
struct Score {
  size_t followers = 0;
  Duration from{};   // Faults may strike from here on.
  Duration until{};  // And are all over here.
  Duration end{};
  size_t most_parallel = 0;
  std::string only_template;  // Empty for any.
};

// Chooses and starts the test commands, by Antithesis's rules. Throws std::runtime_error if those cannot be kept.
void conduct(const Score& score);

}  // namespace simclock::tester
