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
      return {.cores = host.cores, .relay_load = relay_load, .has_far_peers = has_far_peers};
    }
  };

  std::vector<WorkerSummary> workers;
  std::vector<Share> shares;
  // The least latency between guests of different workers, and of different hosts.
  Duration worker_gap = kForever;
  Duration host_gap = kForever;
  Duration host_round_trip{};
  double slowdown = 0;  // If the ports divide as well as the guests do.
  double fullest = 0;
  double seconds_to_fetch = 0;
  double seconds_to_restore = 0;  // With that.
  double surcharge = 1;           // The factor that the guests' bytes add to its rating.

  [[nodiscard]] double rating_at(double its_slowdown) const {
    return cost::rating(its_slowdown, shares.size()) * surcharge;
  }
  [[nodiscard]] double rating() const { return rating_at(slowdown); }
};

// Keeps guests that are close in latency on one host, then on one worker, balanced by load. There is a placement for
// each number of hosts that the request allows and that is worth trying. If guests are large, there are also some that
// leave them where their packs are, and even out their bytes. The best rated is first.
std::vector<GuestPlacement> place_guests(const scenario::Scenario& scenario, const network::GuestOrder& order,
                                         const Workload& workload, const PlanRequest& request);

}  // namespace simclock::engine
