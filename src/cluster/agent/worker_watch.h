#pragma once

#include "cluster/agent/worker_memory.h"
#include "cluster/protocol/messages.h"

namespace simclock::cluster {

// Watches the calling thread's children, which are its workers, from outside.
class WorkerWatch {
 public:
  // Call it every few milliseconds.
  void glance(const engine::HostProgress& progress, WallTime now);
  // It reads /proc, so call it less often.
  const WorkerUsage& measure();

  // With what the glances have seen since the last.
  Heartbeat next_heartbeat(engine::HostProgress progress, std::optional<CoreCount> cores);

 private:
  WorkerUsage usage_;
  WorkerMemory memory_;
  std::vector<GuestId> seen_running_;
  std::vector<Hindrance> hindrances_;
  std::map<Task, Duration> tasks_;
  WallTime tasks_seen_at_ = WallClock::now();
  WallTime glanced_at_ = WallClock::now();
};

}  // namespace simclock::cluster
