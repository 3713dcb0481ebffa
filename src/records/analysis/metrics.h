#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "scenario/scenario.h"

namespace simclock::records {

// The scenario's `metrics`, from the output that a results folder shows. One that no line gave a number for is NaN.
std::map<std::string, double> measure(const std::vector<scenario::Metric>& metrics,
                                      const std::filesystem::path& results);

}  // namespace simclock::records
