#pragma once

// What guests' bytes add to the cost of a plan: they must fit their host, and a restore must bring them there.

#include "engine/plan/host_pool.h"

namespace simclock::engine {

// The part of a host's memory or disk that guests may take and still have room to grow.
inline constexpr double kComfortableFill = 0.5;

// The largest part that these guests take of the host's memory, of its disk, or of what is free on it while they are
// restored. What is not known is not filled.
double fill_of(const ChosenHost& host, std::initializer_list<const Bulk*> guests);
// The factor by which a plan that fills a host so far must be faster than one that leaves room.
double surcharge_for_fill(double fill, bool must_fit);

double seconds_to_fetch(const Bulk& guests, uint32_t host);
double seconds_to_restore(const Bulk& guests, uint32_t host, size_t workers);

}  // namespace simclock::engine
