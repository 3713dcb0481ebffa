#pragma once

#include <span>
#include <vector>

#include "engine/plan/cost_model.h"
#include "network/guest_order.h"

namespace simclock::engine {

// Some of the guests, in rank order. A row is only ever cut where its gaps are wide.
struct Seat {
  network::Rank rank = 0;
  Duration gap_before{};  // To the seat before it in this row.
  double load = 0;
  uint32_t kind = 0;
};
using Row = std::span<const Seat>;

double load_of(Row row);

// How the parts of a row hold each other back, given the gaps between them or the parts themselves.
cost::Coupling coupling_across(std::span<const Duration> cuts);
cost::Coupling coupling_of(const std::vector<Row>& parts);

std::vector<Row> cut_at_gaps(Row row, Duration least_gap);

// Each way of breaking the row at every gap above some width, from the coarsest (the whole row) to single guests.
std::vector<std::vector<Row>> groupings(Row row);

// Whether the groups are so small that finer ones could not be shared out among `parts` much more evenly.
bool divide_evenly(const std::vector<Row>& groups, size_t parts);

// Joins neighbouring groups into one part for each capacity, with loads in proportion. There must be enough groups.
// The parts are in the row's order.
std::vector<Row> share_out(const std::vector<Row>& groups, const std::vector<double>& capacities);

// For each part, the capacity to take it: its own, unless giving the heaviest to the largest would clearly be better.
std::vector<size_t> match_to_capacities(const std::vector<Row>& parts, const std::vector<double>& capacities);

// Whether no two of the guests have the same slot.
bool fits_in_a_worker(Row row);

// Joins neighbouring groups into at most `most_parts`, so that the busiest is as idle as can be and, given that, the
// parts are few. There are more if that is needed for each to fit in a worker, as each group must.
std::vector<Row> pack(const std::vector<Row>& groups, size_t most_parts);

}  // namespace simclock::engine
