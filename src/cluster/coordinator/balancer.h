#pragma once

#include <functional>
#include <optional>

#include "cluster/coordinator/load_meter.h"

namespace simclock::cluster {

// Decides when moving guests is worth a checkpoint and a restore. How long an imbalance will last is unknown, so it
// moves once the imbalance has cost as much as the move will: that never loses more than twice what is needed. It also
// moves guests that are outgrowing their host. No I/O.
class Balancer {
 public:
  using Sketch = std::function<engine::Plan(const Measurements&)>;

  void begin_epoch(const engine::Plan& plan);
  void update(HostId host, const Heartbeat& heartbeat, WallTime now) { meter_.update(host, heartbeat, now); }
  // The largest part of a host's memory or disk that the present plan needs.
  void note_fill(double fullest) { fullest_ = fullest; }
  [[nodiscard]] const std::vector<engine::WorkerSummary>& workers() const { return workers_; }

  // This moment says nothing about the plan, as when a checkpoint is stopping the clock.
  void look_away(WallTime now);
  // Call it often. Returns what to plan by, once in an epoch at most. `sketch` gives the plan that would be made.
  std::optional<Measurements> review(WallTime now, const Sketch& sketch);

 private:
  struct BeforeMove {
    Measurements planned_by;
    double slowdown = 0;
  };

  [[nodiscard]] double gain_from(const engine::Plan& plan, const LoadMeter::Reading& reading) const;
  [[nodiscard]] double seconds_to_move(const engine::Plan& plan) const;
  [[nodiscard]] bool are_guests_growing() const;
  void time_restore(WallTime now, bool has_ended);
  Measurements over_the_spell(const LoadMeter::Reading& reading);

  LoadMeter meter_;
  std::vector<engine::WorkerSummary> workers_;
  Measurements in_force_;
  std::optional<BeforeMove> before_move_;  // Until the move has been seen to do no harm.
  WallTime reviewed_at_;
  std::optional<WallTime> away_since_;
  Duration last_time_away_{};
  double fullest_ = 0;
  double expected_restore_ = 0;  // In seconds, until this epoch's has been timed.
  std::optional<WallTime> restore_began_;
  double restore_factor_ = 1;  // How much longer than expected the last large one took.
  // Of the present spell of imbalance.
  double seconds_lost_ = 0;
  double seconds_simulated_ = 0;
  std::vector<double> mean_loads_;
  uint64_t bytes_at_first_ = 0;
  bool has_asked_ = false;
  uint32_t moves_ = 0;
};

}  // namespace simclock::cluster
