#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "scenario/profile.h"

namespace simclock::calibration {

struct WorkloadTime {
  std::string name;
  scenario::Picoseconds time{};
};

// Runs a few small programs of unlike kinds, which make next to no calls.
std::vector<WorkloadTime> time_workloads();

// A line for each, so that a guest can report them.
std::string format_times(const std::vector<WorkloadTime>& times);
std::vector<WorkloadTime> parse_times(const std::string& text);

}  // namespace simclock::calibration
