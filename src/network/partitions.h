#pragma once

#include <optional>
#include <span>
#include <vector>

#include "events/decisions.h"
#include "network/packet_ports.h"
#include "scenario/scenario.h"

namespace simclock::network {

// The sides of partitions that each guest may be on.
struct PartitionSides {
  struct Membership {
    const scenario::Partition* partition;
    uint32_t side;
    scenario::PickId pick;
  };

  explicit PartitionSides(const scenario::Scenario& scenario);

  std::vector<std::vector<Membership>> by_guest;  // Of one partition, those by a pick come first.
  std::vector<std::vector<uint32_t>> container_networks;
  Instant end;  // Of the scenario's `duration`.
};

// By guest: whether it may be in a partition that a cue or a pick decides.
std::vector<bool> guests_of_open_partitions(const scenario::Scenario& scenario);

// The scenario's partitions between guests, and the lasting ones between containers that share no network.
class Partitions {
 public:
  Partitions(const PartitionSides& sides, const events::Decisions& decisions)
      : decisions_(decisions),
        by_guest_(sides.by_guest),
        container_networks_(sides.container_networks),
        end_(sides.end) {}

  [[nodiscard]] bool empty() const { return by_guest_.empty() && container_networks_.empty(); }
  // If both guests may be in an open partition, the asker must have reached `at`.
  [[nodiscard]] bool separate(GuestId source, GuestId destination, std::optional<PacketPorts> ports, Instant at) const;
  // When it begins and ends, as far as is known.
  [[nodiscard]] std::pair<Instant, Instant> span_of(const scenario::Partition& partition) const;
  // Empty if it is on no side. The partition must have begun.
  [[nodiscard]] std::optional<uint32_t> side_of(GuestId guest, const scenario::Partition& partition) const;

 private:
  using Membership = PartitionSides::Membership;

  const events::Decisions& decisions_;
  std::span<const std::vector<Membership>> by_guest_;
  std::span<const std::vector<uint32_t>> container_networks_;
  Instant end_;
};

}  // namespace simclock::network
