#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "records/analysis/summary.h"

namespace simclock::study {

// A run's sums and means. Releases before 0.5.0 kept only the binary ones, so theirs are taken again if the folder has
// its hosts' data, which alone has the metrics' patterns. It changes nothing.
std::map<std::string, records::ComputedMetric> sums_of(const std::filesystem::path& results);

}  // namespace simclock::study
