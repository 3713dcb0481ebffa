#pragma once

#include <map>
#include <thread>

#include "cluster/agent/agent.h"
#include "cluster/detached/canvass.h"

namespace simclock::cluster {

// Watches over the ended runs of which this host keeps guests' files. If another host of one stays away, it leaves that
// run to its hosts once more. Their deputy makes the missing copies, as `resume` would, and runs nothing.
class Warden {
 public:
  // A reboot should be over by the second look.
  static constexpr int kTimeoutsBetweenLooks = 60;

  explicit Warden(Agent& agent);

 private:
  struct Watched {
    WallTime next_look;
    Hosts missing;                    // At the last look.
    std::optional<Electorate> tried;  // Those that answered when it last acted. The same would do no better.
  };

  void watch(const std::stop_token& stop);
  void look_at(const std::string& run, Watched& watched, const std::stop_token& stop);

  Agent& agent_;
  std::map<std::string, Watched> by_run_;
  std::jthread thread_;
};

}  // namespace simclock::cluster
