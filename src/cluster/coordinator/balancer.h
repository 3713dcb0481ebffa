#pragma once

#include <functional>
#include <optional>

#include "cluster/coordinator/load_meter.h"
#include "cluster/coordinator/move_cost.h"

namespace simclock::cluster {

// Decides when moving guests is worth a checkpoint and a restore. How long an imbalance will last is unknown, so it
// moves once the imbalance has cost as much as the move will: that never loses more than twice what is needed. No I/O.
class Balancer {
 public:
  using Sketch = std::function<engine::Plan(const Measurements&)>;

  // By guest. Either may be empty.
  struct Guests {
    std::vector<uint32_t> groups;  // As for LoadMeter.
    std::vector<bool> are_vms;
  };

  // Hosts on one machine have one speed, so they are not compared.
  static Guests describe(const scenario::Scenario& scenario, bool hosts_are_local);

  explicit Balancer(Guests guests = {}) : meter_(std::move(guests.groups)), are_vms_(std::move(guests.are_vms)) {}

  void begin_epoch(const engine::Plan& plan, WallTime now);
  HostSpeeds& speeds() { return meter_.speeds(); }
  void update(HostId host, const Heartbeat& heartbeat, WallTime now) { meter_.update(host, heartbeat, now); }

  // Call it often. Returns what to plan by, once in an epoch at most. `sketch` gives the plan that would be made.
  // `left` is the most virtual time that the run can still take.
  std::optional<Measurements> review(WallTime now, const Sketch& sketch, Duration left = kForever);

 private:
  struct BeforeMove {
    Measurements planned_by;
    double slowdown = 0;
  };

  // What a move is to reach in its first readings.
  struct Promise {
    double slowdown = 0;
    uint32_t readings_left = 0;
  };

  [[nodiscard]] double gain_from(const Sketch& sketch, const LoadMeter::Reading& reading) const;
  [[nodiscard]] Measurements expected_after(const LoadMeter::Reading& reading) const;
  void learn_loads(const LoadMeter::Reading& reading);
  void learn_cost(const LoadMeter::Reading& reading);
  void judge_last_move(const LoadMeter::Reading& reading);
  Measurements ask_to_move(WallTime now, Measurements expected, double slowdown, double gain);
  std::optional<Measurements> weigh_fewer_cores(WallTime now, const LoadMeter::Reading& reading, const Sketch& sketch);

  LoadMeter meter_;
  std::vector<bool> are_vms_;
  MoveCost cost_;
  Promise promise_;
  std::vector<engine::WorkerSummary> workers_;
  std::vector<double> usual_load_;  // By guest: a running mean of the readings.
  double simulated_of_late_ = 0;    // The weight of that mean.
  Measurements in_force_;
  std::optional<BeforeMove> before_move_;  // Until the move has been seen to do no harm.
  WallTime reviewed_at_;
  double seconds_lost_ = 0;
  double seconds_lost_to_width_ = 0;
  bool shares_memory_ = false;
  bool is_tight_ = false;
  bool has_asked_ = false;
  uint32_t readings_ = 0;
};

}  // namespace simclock::cluster
