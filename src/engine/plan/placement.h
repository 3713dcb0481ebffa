#pragma once

#include <vector>

#include "engine/planner.h"
#include "network/guest_order.h"

namespace simclock::engine {

// A process may hold 65,530 mappings, and a server takes about 150.
inline constexpr size_t kMostGuestsPerWorker = 300;

struct GuestPlacement {
  std::vector<ShardSummary> shards;  // Those of one host stand together.
  // The least latency between guests of different workers, and of different hosts.
  Duration worker_gap = kForever;
  Duration host_gap = kForever;
  double slowdown = 0;
};

// Keeps guests that are close in latency on one host, then on one worker, balanced by load.
GuestPlacement place_guests(const scenario::Scenario& scenario, const network::GuestOrder& order,
                            const PlanRequest& request);

}  // namespace simclock::engine
