#pragma once

#include <functional>
#include <map>
#include <optional>
#include <vector>

#include "cluster/protocol/messages.h"

namespace simclock::cluster {

// What a stretch of the run showed, for the planner.
struct Measurements {
  std::vector<double> guest_load;  // Core-seconds for each simulated second, on an undisturbed core.
  std::map<HostId, double> speed;  // The share of a core that a host's worker got when it wanted one. 1 if absent.
};

// Decides when moving guests is worth a checkpoint and a restore. How long an imbalance will last is unknown, so it
// moves once the imbalance has cost as much as the move will: that never loses more than twice what is needed. No I/O.
class Balancer {
 public:
  using Sketch = std::function<engine::Plan(const Measurements&)>;

  void begin_epoch(const engine::Plan& plan);
  void update(HostId host, const Heartbeat& heartbeat, WallTime now);

  // Call it often. Returns what to plan by, once in an epoch at most. `sketch` gives the plan that would be made.
  std::optional<Measurements> review(WallTime now, const Sketch& sketch);

 private:
  struct Sample {
    WallTime at;
    Heartbeat heartbeat;
  };
  struct Window {
    Measurements measured;
    double simulated = 0;  // Seconds.
    double slowdown = 0;
    double busiest = 0;  // The slowdown that the busiest worker alone would give.
  };

  struct BeforeMove {
    Measurements planned_by;
    double slowdown = 0;
  };

  [[nodiscard]] std::optional<Window> measure() const;
  static double gain_from(const engine::Plan& plan, const Window& window);
  [[nodiscard]] double seconds_to_move() const;

  std::vector<engine::ShardSummary> shards_;
  size_t guests_ = 0;
  std::map<HostId, Sample> first_;
  std::map<HostId, Sample> last_;
  std::map<HostId, double> speed_;  // A host that has no guests now keeps the speed that it last showed.
  Measurements in_force_;
  std::optional<BeforeMove> before_move_;  // Until the move has been seen to do no harm.
  WallTime reviewed_at_;
  double seconds_lost_ = 0;
  bool has_asked_ = false;
  uint32_t moves_ = 0;
};

}  // namespace simclock::cluster
