#pragma once

#include <map>

#include "cluster/protocol/messages.h"
#include "cluster/results/wall_time.h"

namespace simclock::cluster {

// Adds up from heartbeats what each host's workers and cores have been doing. No I/O.
class HostTally {
 public:
  void begin_epoch() { last_.clear(); }
  void add(HostId host, const Heartbeat& heartbeat, WallTime now);
  // By host's name, since the last call.
  HostTimes take();

 private:
  struct Sample {
    WallTime at;
    WorkerUsage usage;
    std::vector<engine::WorkerProgress> workers;
  };

  std::map<HostId, Sample> last_;
  std::map<HostId, HostTime> sums_;
};

}  // namespace simclock::cluster
