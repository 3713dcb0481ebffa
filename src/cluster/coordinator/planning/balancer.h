#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "cluster/coordinator/planning/load_meter.h"
#include "cluster/coordinator/planning/move_cost.h"

namespace simclock::cluster {

// Decides when to move guests. How long an imbalance will last is unknown, so it moves once the imbalance has cost as
// much as the move will: that never loses more than twice what is needed. Each move is then on trial, and is taken back
// if the run is no faster. No I/O.
class Balancer {
 public:
  using Sketch = std::function<engine::Plan(const Measurements&)>;

  // As for LoadMeter. Hosts on one machine have one speed, so they are not compared.
  static std::vector<uint32_t> groups_of(const scenario::Scenario& scenario, bool hosts_are_local);

  explicit Balancer(std::vector<uint32_t> groups = {}) : are_hosts_apart_(!groups.empty()), meter_(std::move(groups)) {}

  void begin_epoch(const engine::Plan& plan);
  HostSpeeds& speeds() { return meter_.speeds(); }
  void update(HostId host, const Heartbeat& heartbeat, WallTime now) { meter_.update(host, heartbeat, now); }

  // Call it often. Returns what to plan by, once in an epoch at most. `sketch` gives the plan that would be made.
  // `left` is the most virtual time that the run can still take.
  std::optional<Measurements> review(WallTime now, const Sketch& sketch, Duration left = kForever);

 private:
  // How fast the run went in some readings. They are seconds, but for the first.
  struct Pace {
    double load = 0;
    double wall = 0;  // But for the time that saving took, since a disk that stalls says nothing of the plan.
    double simulated = 0;
    double work = 0;
  };
  struct Prospect {
    Measurements planned_by;
    double gain = 0;
    uint64_t bytes = 0;  // As for MoveCost.
  };
  struct Trial {
    Measurements way_back;
    Pace before;
    double hoped_share = 0;  // Of the slowdown, that it was to take away.
  };

  [[nodiscard]] Pace pace_of_late() const;
  [[nodiscard]] bool are_loads_telling(const LoadMeter::Reading& reading) const;
  [[nodiscard]] Prospect weigh(const Sketch& sketch, const LoadMeter::Reading& reading, Measurements expected) const;
  [[nodiscard]] Measurements expected_after(const LoadMeter::Reading& reading) const;
  void learn_loads(const LoadMeter::Reading& reading);
  // Returns whether the last move must be taken back.
  bool has_trial_failed(const Trial& trial, const LoadMeter::Reading& reading);
  Measurements ask_to_move(WallTime now, Prospect prospect, double slowdown);
  std::optional<Measurements> weigh_fewer_cores(WallTime now, const LoadMeter::Reading& reading, const Sketch& sketch);

  bool are_hosts_apart_;
  LoadMeter meter_;
  MoveCost cost_;
  std::vector<engine::WorkerSummary> workers_;
  std::vector<double> usual_load_;  // By guest: a running mean of the readings.
  double simulated_of_late_ = 0;    // The weight of that mean.
  std::deque<Pace> paces_;          // The last few readings of this epoch.
  Measurements in_force_;
  std::optional<Trial> trial_;
  std::optional<WallTime> stood_since_;  // For a move, until all workers run again.
  WallTime next_review_;
  double seconds_lost_ = 0;
  double seconds_lost_to_width_ = 0;
  bool shares_memory_ = false;
  bool is_tight_ = false;
  bool has_asked_ = false;
  uint32_t readings_ = 0;
};

}  // namespace simclock::cluster
