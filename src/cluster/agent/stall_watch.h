#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "cluster/protocol/stall.h"
#include "engine/host_engine.h"

namespace simclock::cluster {

// Finds the threads that have work to do and are getting nowhere: stopped, frozen, deadlocked or on a hung disk. One
// that computes, waits for a core, or waits for a disk that is getting through its work, is only slow.
class StallWatch {
 public:
  static constexpr Duration kLookEvery = 100ms;

  // `folder` is the run's.
  explicit StallWatch(std::filesystem::path folder) : folder_(std::move(folder)) {}

  // A watch is for one of these. Both give the longest stall.
  std::optional<Stall> look_at(const std::vector<engine::Pulse>& pulses, WallTime now);
  std::optional<Stall> look_at_disk_waits(WallTime now);

 private:
  struct Subject {
    Stall stall;
    pid_t thread = 0;
    uint64_t pulse = 0;
    // As of the last look, if the pulse has stood still since the one before.
    std::map<pid_t, Duration> cpu_times;
    pid_t last_busy = 0;
    pid_t stopped = 0;
  };
  enum class Finding : uint8_t { kWorking, kWaitsForCore, kWaitsForBusyDisk, kStill };

  std::optional<Stall> look(std::vector<Subject> subjects, WallTime now);
  Finding examine(Subject& subject, Duration gap);
  bool disk_has_worked();

  std::filesystem::path folder_;
  std::map<pid_t, Subject> subjects_;
  WallTime looked_at_;
  uint64_t disk_requests_ = 0;
  std::optional<bool> disk_has_worked_;  // In this look.
};

}  // namespace simclock::cluster
