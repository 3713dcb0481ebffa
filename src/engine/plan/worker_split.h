#pragma once

#include <vector>

#include "engine/plan/guest_row.h"

namespace simclock::engine {

// A process may hold 65,530 mappings, and a server takes about 150.
inline constexpr size_t kMostGuestsPerWorker = 300;

// `host` has no workers yet.
double slowdown_of(const std::vector<Row>& workers, const cost::Crew& host, Duration window);

// Cuts one host's guests among as many workers as are worth having.
std::vector<Row> split_among_workers(Row row, const cost::Crew& host);

}  // namespace simclock::engine
