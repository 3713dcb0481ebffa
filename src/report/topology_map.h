#pragma once

#include <nlohmann/json_fwd.hpp>
#include <vector>

#include "report/links.h"

namespace simclock::report {

// Groups of routers with their places on the page, and what the links between them carried.
nlohmann::json topology_map(const scenario::Scenario& scenario, const std::vector<PortTotals>& ports);

}  // namespace simclock::report
