#pragma once

#include <deque>
#include <functional>
#include <optional>

#include "cluster/coordinator/planning/load_meter.h"
#include "cluster/coordinator/planning/move_cost.h"
#include "cluster/coordinator/planning/usual_loads.h"

namespace simclock::cluster {

// Decides when to move guests. How long an imbalance will last is unknown, so it moves once one and the same other plan
// would have saved as much as the move will cost: that never loses more than twice what is needed. Each move is then on
// trial, and is taken back if the run is no faster. No I/O.
class Balancer {
 public:
  using Sketch = std::function<engine::Plan(const Measurements&)>;

  // As for LoadMeter. Hosts on one machine have one speed, so they are not compared.
  static std::vector<uint32_t> groups_of(const scenario::Scenario& scenario, bool hosts_are_local);

  explicit Balancer(std::vector<uint32_t> groups = {})
      : are_hosts_apart_(!groups.empty()), meter_(std::move(groups)), usual_loads_(lead()) {}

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
  // What a plan would have saved since it was first thought of.
  struct Savings {
    double seconds = 0;
    double simulated = 0;  // The virtual seconds in which it would have.
  };
  struct Prospect {
    Measurements planned_by;
    engine::Plan plan;
    uint64_t bytes = 0;           // As for MoveCost.
    double present_by_model = 0;  // The slowdown of the present plan, where only the model can compare the two.
    double gain = 0;              // Of the slowdown in the last reading.
    Savings savings;
  };
  struct Trial {
    Measurements way_back;
    Pace before;
    double hoped_share = 0;  // Of the slowdown, that it was to take away.
  };

  [[nodiscard]] Pace pace_of_late() const;
  [[nodiscard]] bool are_loads_telling(const LoadMeter::Reading& reading) const;
  [[nodiscard]] Duration lead() const { return are_hosts_apart_ ? kLeadOfAMove : 0s; }
  [[nodiscard]] Measurements expected_after(const LoadMeter::Reading& reading) const;
  [[nodiscard]] Prospect think_of(const Sketch& sketch, Measurements expected) const;
  [[nodiscard]] bool gathers_guests(const engine::Plan& plan) const;
  [[nodiscard]] double waits_for_slow_hosts(const engine::Plan& plan, const LoadMeter::Reading& reading) const;
  [[nodiscard]] double gain_of(const Prospect& prospect, const LoadMeter::Reading& reading) const;
  [[nodiscard]] uint64_t bytes_to_move_to(const engine::Plan& plan) const;
  void credit(Prospect& prospect, const LoadMeter::Reading& reading, bool is_telling) const;
  void weigh_prospects(const Sketch& sketch, const LoadMeter::Reading& reading);
  [[nodiscard]] bool would_outlast_a_move(const Prospect& prospect, const LoadMeter::Reading& reading) const;
  // Returns whether the last move must be taken back.
  bool has_trial_failed(const Trial& trial, const LoadMeter::Reading& reading);
  Measurements ask_to_move(WallTime now, Measurements planned_by, uint64_t bytes, double hoped_share);
  std::optional<Measurements> weigh_fewer_cores(WallTime now, const LoadMeter::Reading& reading, const Sketch& sketch);

  bool are_hosts_apart_;
  LoadMeter meter_;
  MoveCost cost_;
  std::vector<engine::WorkerSummary> workers_;
  UsualLoads usual_loads_;
  std::deque<Pace> paces_;           // The last few readings of this epoch.
  std::vector<Prospect> prospects_;  // Those that would have saved most come first.
  Measurements in_force_;
  std::optional<Trial> trial_;
  std::optional<WallTime> stood_since_;  // For a move, until all workers run again.
  WallTime next_review_;
  double seconds_lost_to_width_ = 0;
  bool shares_memory_ = false;
  bool is_tight_ = false;
  bool has_asked_ = false;
  uint32_t readings_ = 0;
};

}  // namespace simclock::cluster
