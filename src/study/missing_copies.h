#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "study/study.h"

namespace simclock::study {

// For those of the completed runs at `points` whose summaries show too few. A failure is only reported.
void make_missing_copies(const Study& study, const std::vector<Point>& points, const std::filesystem::path& folder,
                         const std::function<int()>& interrupts);

}  // namespace simclock::study
