#pragma once

#include "base/min_heap.h"
#include "scenario/scenario.h"

namespace simclock::network {

struct Offer {
  Duration distance;
  scenario::RouterId router;
};

struct Nearer {
  bool operator()(const Offer& a, const Offer& b) const { return a.distance < b.distance; }
};

// The routers that a search for least paths has reached, and has yet to go on from.
using Frontier = MinHeap<Offer, Nearer>;

}  // namespace simclock::network
