#pragma once

// In a flat network, such as one data centre, neighbours are hardly nearer than any other guests. Keeping them together
// then gains little, and costs much: a store's guests are busy a kind at a time, and a kind often fills a rack. See
// journal/decisions/engine/dealing-guests.md.

#include <vector>

#include "engine/plan/guest_row.h"

namespace simclock::engine {

// By guest. Those of one group are of one kind, and so are groups that run the same commands.
std::vector<uint32_t> kinds_of_guests(const scenario::Scenario& scenario);

bool is_flat(Row row);

// Whether `parts` of the row leave the kinds much less even than dealing them into `count` parts would.
bool are_kinds_uneven(const std::vector<Row>& parts, size_t count);

using Hand = std::vector<Seat>;

// Deals the guests into a hand for each capacity, so that the hands' loads, and their numbers of each kind, are in
// proportion. Each hand is in the row's order.
std::vector<Hand> deal_among_hosts(Row row, const std::vector<double>& capacities);
// The same for equal hands, which each fit in a worker. There are more than `count` if that needs them.
std::vector<Hand> deal_among_workers(Row row, size_t count);

}  // namespace simclock::engine
