#pragma once

#include <filesystem>
#include <functional>
#include <vector>

#include "study/study.h"

namespace simclock::study {

// Runs these points side by side, each as a `simclock run` of its own, or as a `resume` if it has begun. It reports on
// standard error. `interrupts` is how often the user has asked to stop.
// Throws InputError if every run is refused.
void run_points(const Study& study, const std::vector<Point>& points, const std::filesystem::path& folder,
                const std::function<int()>& interrupts);

}  // namespace simclock::study
