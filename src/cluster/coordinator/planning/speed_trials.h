#pragma once

#include <future>
#include <map>
#include <optional>

#include "cluster/coordinator/planning/host_speeds.h"
#include "cluster/transport/address_book.h"

namespace simclock::cluster {

// Asks slow hosts that have been left without guests whether they still are slow.
class SpeedTrials {
 public:
  explicit SpeedTrials(const AddressBook& address_book) : address_book_(address_book) {}
  ~SpeedTrials() { ending_.request_stop(); }

  // Call it often. It does not block.
  void tend(HostSpeeds& speeds, const Hosts& members, WallTime now);

 private:
  const AddressBook& address_book_;
  std::stop_source ending_;
  std::map<HostId, std::future<std::optional<double>>> under_way_;
  WallTime next_trials_;
};

}  // namespace simclock::cluster
