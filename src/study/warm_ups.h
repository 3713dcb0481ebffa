#pragma once

#include <functional>
#include <vector>

#include "scenario/scenario.h"
#include "study/study.h"

namespace simclock::study {

// Groups the points so that their common past is run only once. `load` gives a point's scenario; if it throws
// InputError, that point shares nothing.
std::vector<WarmUp> plan_warm_ups(const std::vector<Point>& points,
                                  const std::function<scenario::Scenario(const Point&)>& load);

}  // namespace simclock::study
