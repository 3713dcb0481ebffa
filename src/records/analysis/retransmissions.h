#pragma once

#include <tsl/robin_map.h>

#include <array>
#include <span>
#include <vector>

#include "base/hash.h"
#include "records/analysis/packet_order.h"

namespace simclock::records {

// Finds the TCP segments that carry sequence numbers which their sender had sent before.
class Retransmissions {
 public:
  // For each batch in turn, from the start of the run, with the packets' bytes. Gives 1 for each that is one.
  const std::vector<uint8_t>& find(std::span<const ShownPacket> packets);

 private:
  struct Flow {
    uint64_t guests;
    uint32_t ports;
    bool operator==(const Flow&) const = default;
  };
  struct HashOfFlow {
    size_t operator()(const Flow& flow) const { return mix64(flow.guests + mix64(flow.ports)); }
  };
  struct Sent {
    uint32_t first;
    uint32_t end;
    // The packets of one instant are not listed in the order of their sending, so each is held against earlier
    // instants.
    uint32_t end_before;
    Instant last_instant = kNever;
  };
  using Flows = tsl::robin_map<Flow, Sent, HashOfFlow>;

  static bool is_one(const ShownPacket& packet, Flows& flows);

  std::array<Flows, 16> flows_;  // By the sender's number, so that cores can share the work.
  std::vector<uint8_t> found_;
};

}  // namespace simclock::records
