#pragma once

#include <optional>
#include <vector>

#include "events/decisions.h"
#include "scenario/scenario.h"

namespace simclock::network {

// The scenario's partitions between guests.
class Partitions {
 public:
  Partitions(const scenario::Scenario& scenario, const events::Decisions& decisions);

  [[nodiscard]] bool separate(GuestId source, GuestId destination, Instant sent) const;
  // When it begins and ends, as far as is known.
  [[nodiscard]] std::pair<Instant, Instant> span_of(const scenario::Partition& partition) const;
  // Empty if it is on no side. The partition must have begun.
  [[nodiscard]] std::optional<uint32_t> side_of(GuestId guest, const scenario::Partition& partition) const;

 private:
  struct Membership {
    const scenario::Partition* partition;
    uint32_t side;
    scenario::PickId pick;
  };

  const events::Decisions& decisions_;
  std::vector<std::vector<Membership>> by_guest_;  // Of one partition, those by a pick come first.
};

}  // namespace simclock::network
