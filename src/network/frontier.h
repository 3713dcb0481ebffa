#pragma once

#include "base/min_heap.h"
#include "scenario/scenario.h"

namespace simclock::network {

struct Offer {
  Duration distance;
  scenario::RouterId router;
};

inline bool is_nearer(const Offer& a, const Offer& b) { return a.distance < b.distance; }

// The routers that a search for least paths has reached, and has yet to go on from.
using Frontier = MinHeap<Offer, is_nearer>;

}  // namespace simclock::network
