#pragma once

#include <vector>

#include "engine/plan/guest_row.h"

namespace simclock::engine {

// `host` has no workers yet.
double slowdown_of(const std::vector<Row>& workers, const cost::Crew& host, Duration window);

// Cuts one host's guests among as many workers as are worth having.
std::vector<Row> split_among_workers(Row row, const cost::Crew& host);

// For guests whose load is not known yet. Too many workers cost a few tenths until that is measured, and too few cost
// several times over, in a phase that may end before a move can be made.
std::vector<Row> widened(std::vector<Row> workers, Row row, const cost::Crew& host);

}  // namespace simclock::engine
