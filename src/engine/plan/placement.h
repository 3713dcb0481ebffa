#pragma once

#include <vector>

#include "engine/plan/cost_model.h"
#include "engine/plan/host_pool.h"
#include "engine/plan/workload.h"

namespace simclock::engine {

struct GuestPlacement {
  // A host that has guests. Its workers stand together.
  struct Share {
    ChosenHost host;
    double relay_load = 0;
    bool has_far_peers = false;
    uint32_t first_worker = 0;
    uint32_t end_worker = 0;

    // With no workers yet.
    [[nodiscard]] cost::Crew crew() const {
      return {.cores = host.cores,
              .quiet_cores = host.quiet_cores,
              .relay_load = relay_load,
              .has_far_peers = has_far_peers};
    }
  };

  std::vector<WorkerSummary> workers;
  std::vector<Share> shares;
  // The least latency between guests of different workers, and of different hosts.
  Duration worker_gap = kForever;
  Duration host_gap = kForever;
  Duration host_round_trip{};
  bool shares_memory = false;  // All of its workers do.
  double slowdown = 0;         // If the ports divide as well as the guests do.
  double fill = 0;
  double checkpoint_fill = 0;
  double surcharge = 1;      // As for Room.
  bool is_reseated = false;  // It is the next one's hosts, with most guests where they are now.

  [[nodiscard]] double rating_at(double its_slowdown) const {
    return surcharge * cost::rating(its_slowdown, shares.size());
  }
  [[nodiscard]] double rating() const { return rating_at(slowdown); }
};

// Keeps guests that are close in latency on one host, then on one worker, balanced by load. There is a placement for
// each number of hosts that the request allows and that is worth trying, the best rated first. Those that
// overfill a host are left out, unless all do.
std::vector<GuestPlacement> place_guests(const scenario::Scenario& scenario, const network::GuestOrder& order,
                                         const Workload& workload, const PlanRequest& request);

}  // namespace simclock::engine
