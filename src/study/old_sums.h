#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "records/analysis/summary.h"
#include "study/study.h"

namespace simclock::study {

// A run's sums and means, the best first. One counts only if its figure is the summary's. Releases before 0.5.0 kept
// only the binary ones, so theirs are taken again, by the patterns in the hosts' data or else in the scenario's file.
// `folder` is the study's. It changes nothing.
std::multimap<std::string, records::ComputedMetric> sums_of(const Study& study, const Point& point,
                                                            const std::filesystem::path& folder);

}  // namespace simclock::study
