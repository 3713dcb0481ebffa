#pragma once

#include <vector>

#include "engine/plan/guest_row.h"

namespace simclock::engine {

// `host` has no workers yet.
double slowdown_of(const std::vector<Row>& workers, const cost::Crew& host, Duration window);

// Cuts one host's guests among as many workers as are worth having.
std::vector<Row> split_among_workers(Row row, const cost::Crew& host);

}  // namespace simclock::engine
