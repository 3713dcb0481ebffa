#pragma once

#include <map>

#include "cluster/protocol/messages.h"
#include "cluster/results/wall_time.h"

namespace simclock::cluster {

// Joins what the hosts have seen hindering their clocks into one account of the run's.
class HindranceTally {
 public:
  explicit HindranceTally(const scenario::Scenario& scenario) : scenario_(scenario) { begin_epoch(false); }

  void begin_epoch(bool hosts_share_memory);
  void add(HostId host, const std::vector<Hindrance>& seen);
  // How one second divides, by what has been added since the last call. If nothing has, it divides as it did then.
  WallTimeUse take_shares();

 private:
  struct Glances {
    size_t all = 0;
    size_t waiting = 0;  // For other hosts.
  };

  const scenario::Scenario& scenario_;
  bool hosts_share_memory_ = false;
  std::map<HostId, Glances> glances_;
  WallTimeUse at_work_;  // In glances.
  WallTimeUse shares_;
};

}  // namespace simclock::cluster
