#pragma once

#include <map>
#include <optional>
#include <vector>

#include "cluster/coordinator/planning/host_speeds.h"
#include "cluster/protocol/messages.h"

namespace simclock::cluster {

// What a stretch of the run showed, for the planner.
struct Measurements {
  std::vector<double> guest_load;             // Core-seconds for each simulated second, on an undisturbed core.
  std::map<HostId, double> speed;             // See HostSpeeds. 1 if absent.
  std::map<HostId, uint32_t> quiet_cores;     // That no stranger uses, of a host that has all the guests.
  std::map<HostId, double> crowded;           // The share of a core that a host's workers get, if that is clearly low.
  bool wants_one_core = false;                // Keeping step has cost more than sharing the work has gained.
  std::vector<engine::SeatedWorker> back_to;  // For a move that takes another back: where the guests were before.
};

// Works out from heartbeats how fast each host is, and how much each guest asks of it. No I/O.
class LoadMeter {
 public:
  struct Reading {
    Measurements measured;
    double simulated = 0;  // Seconds.
    double slowdown = 0;
    double work = 0;                      // Seconds in the guests' own terms, which are the same under any plan.
    double yet_to_start = 0;              // The share of the guests.
    std::map<HostId, double> absence;     // The share of the time for which a host stood still, if that was much.
    std::map<HostId, double> waited_for;  // The share of the time for which a host waited for no other.
    // Shares of the time for which the run was held back by these.
    double outside_workers = 0;
    double translating = 0;
    double checkpointing = 0;
    double saving = 0;         // That, and waiting for the log or the coordinator.
    double between_hosts = 0;  // What even the busiest host waited for the others.
  };

  // By guest, a number that those of one group share. Without them, hosts are not compared with each other.
  explicit LoadMeter(std::vector<uint32_t> groups) : groups_(std::move(groups)) {}

  void begin_epoch(const engine::Plan& plan);
  void update(HostId host, const Heartbeat& heartbeat, WallTime now);

  // Of the time since the last call. Nothing unless every worker's clock has moved in it.
  std::optional<Reading> take_reading();
  // Whether every host's workers have begun to run.
  [[nodiscard]] bool is_under_way() const;
  // When a clock was last seen to have moved, in this epoch or an earlier one.
  [[nodiscard]] WallTime moved_at() const { return moved_at_; }
  // The memory of the fullest host's workers.
  [[nodiscard]] uint64_t most_bytes() const;
  [[nodiscard]] bool is_split_on_one_host() const { return is_split_on_one_host_; }
  HostSpeeds& speeds() { return speeds_; }
  [[nodiscard]] const HostSpeeds& speeds() const { return speeds_; }

 private:
  struct Sample {
    WallTime at;
    Heartbeat heartbeat;
  };

  void start_reading();
  [[nodiscard]] bool has_every_clock_moved() const;
  void read_speeds(Reading& reading);
  void read_hindrances(Reading& reading) const;
  [[nodiscard]] double work_seen(const engine::WorkerProgress& before, const engine::WorkerProgress& after,
                                 double wall) const;
  void read_loads(HostId host, Reading& reading) const;
  void share_among_guests(uint32_t worker, double load, Reading& reading) const;

  std::vector<engine::WorkerSummary> workers_;
  std::map<HostId, Instant> began_at_;
  WallTime moved_at_;
  std::map<HostId, Sample> first_;
  std::map<HostId, Sample> last_;
  std::vector<uint32_t> sightings_;      // By guest, since `first_`.
  std::map<Task, uint32_t> hindrances_;  // Likewise.
  std::map<HostId, uint32_t> looks_;
  std::map<HostId, uint32_t> waits_;  // The looks at which it waited for another.
  double hop_seconds_ = 0;
  bool is_split_on_one_host_ = false;
  std::vector<uint32_t> groups_;
  HostSpeeds speeds_;
};

}  // namespace simclock::cluster
