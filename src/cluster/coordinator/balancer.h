#pragma once

#include <functional>
#include <optional>

#include "cluster/coordinator/load_meter.h"

namespace simclock::cluster {

// Decides when moving guests is worth a checkpoint and a restore. How long an imbalance will last is unknown, so it
// moves once the imbalance has cost as much as the move will: that never loses more than twice what is needed. No I/O.
class Balancer {
 public:
  using Sketch = std::function<engine::Plan(const Measurements&)>;

  void begin_epoch(const engine::Plan& plan);
  void update(HostId host, const Heartbeat& heartbeat, WallTime now) { meter_.update(host, heartbeat, now); }

  // Call it often. Returns what to plan by, once in an epoch at most. `sketch` gives the plan that would be made.
  // `left` is the most virtual time that the run can still take.
  std::optional<Measurements> review(WallTime now, const Sketch& sketch, Duration left = kForever);

 private:
  struct BeforeMove {
    Measurements planned_by;
    double slowdown = 0;
  };

  [[nodiscard]] double gain_from(const engine::Plan& plan, const LoadMeter::Reading& reading) const;
  [[nodiscard]] Measurements expected_after(const LoadMeter::Reading& reading) const;
  void learn_loads(const LoadMeter::Reading& reading);
  [[nodiscard]] double seconds_to_move(double least) const;
  std::optional<Measurements> weigh_fewer_cores(const LoadMeter::Reading& reading, const Sketch& sketch);

  LoadMeter meter_;
  std::vector<engine::WorkerSummary> workers_;
  std::vector<double> usual_load_;  // By guest: a running mean of the readings.
  Measurements in_force_;
  std::optional<BeforeMove> before_move_;  // Until the move has been seen to do no harm.
  WallTime reviewed_at_;
  double seconds_lost_ = 0;
  double seconds_lost_to_width_ = 0;
  double seconds_translating_ = 0;  // New workers would have to do that again.
  bool is_tight_ = false;
  bool has_asked_ = false;
  uint32_t readings_ = 0;
  uint32_t moves_ = 0;
};

}  // namespace simclock::cluster
