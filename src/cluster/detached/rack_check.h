#pragma once

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "cluster/detached/onlooker.h"

namespace simclock::cluster {

// Holds the cluster file of an `attach` against the racks that the run has. The file may be older than the hosts at
// its addresses, so it changes a rack only where the user has written a host's new address.
class RackCheck {
 public:
  using Warn = std::function<void(const std::string&)>;

  // Call it after the onlooker's first look. `is_named`: the user has given the file to this very command.
  RackCheck(const Onlooker& onlooker, bool is_named, Warn warn);

  // Tells the coordinator of the hosts that have moved, once there is one.
  void pass_on();
  // Warns of those of which no coordinator has heard.
  void conclude();

 private:
  const Onlooker& onlooker_;
  Warn warn_;
  std::vector<HostRequest> moves_;
  std::map<uint64_t, std::string> racks_before_;  // By disk.
};

}  // namespace simclock::cluster
