#pragma once

#include <cstdint>
#include <map>
#include <string>

namespace simclock::machine {

// Counts of what we do for a guest beside running it. They follow from its own history, so tests can bound them.
struct Chores {
  void add_to(std::map<std::string, uint64_t>& named) const {
    named["samples"] += samples;
    named["observed_instructions"] += observed_instructions;
    named["interruptions"] += interruptions;
    named["page_counts"] += page_counts;
  }

  uint64_t samples = 0;
  uint64_t observed_instructions = 0;  // In those, and in timing loops.
  uint64_t interruptions = 0;          // Stops of threads that had made no call.
  uint64_t page_counts = 0;            // Those that no call has made necessary.
};

}  // namespace simclock::machine
