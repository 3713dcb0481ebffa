#pragma once

#include <vector>

#include "scenario/scenario.h"

namespace simclock::network {

// The scenario's partitions between guests.
class Partitions {
 public:
  explicit Partitions(const scenario::Scenario& scenario);

  [[nodiscard]] bool separate(GuestId source, GuestId destination, Instant sent) const;

 private:
  struct Membership {
    const scenario::Partition* partition;
    uint32_t side;
  };

  std::vector<std::vector<Membership>> by_guest_;
};

}  // namespace simclock::network
