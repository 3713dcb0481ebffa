#pragma once

#include <vector>

#include "engine/worker/forwarder.h"
#include "engine/worker/guest_pool.h"

namespace simclock::engine {

// With a short lookahead a worker waits for half of its time, and by then knows most of what its next round will bring.
// Taking those cache misses while it waits shortens the round that the others will be waiting for.
class CacheWarmer {
 public:
  CacheWarmer(const Forwarder& forwarder, GuestPool& guests) : forwarder_(forwarder), guests_(guests) {}

  // A packet from another worker has been queued for an inbound port. It stays there until the clock passes `due`.
  void expect(Instant clock, Instant due, network::Transit& packet);
  // Warms up for the next event that is still cold. Returns false if none is near. The very next is always near,
  // since nothing will run on this core before it.
  bool warm_next(Instant clock, Instant next_event);

 private:
  struct Expected {
    Instant due;
    network::Transit* packet;
  };

  void forget_before(Instant clock);

  const Forwarder& forwarder_;
  GuestPool& guests_;
  std::vector<Expected> expected_;
};

}  // namespace simclock::engine
