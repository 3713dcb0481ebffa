#pragma once

#include <tsl/robin_map.h>

#include <map>
#include <mutex>
#include <vector>

#include "base/hash.h"
#include "records/analysis/packet_order.h"

namespace simclock::records {

// Finds the TCP segments that carry sequence numbers which their sender had sent before.
class Retransmissions {
 public:
  // Where a packet is kept, if it is.
  struct Place {
    std::vector<ShownPacket>* packets = nullptr;
    uint32_t index = 0;
  };

  explicit Retransmissions(size_t guests) : receivers_(guests) {}

  // For every packet from the start of the run, in the order of its destination's stream, with its bytes. Threads may
  // add packets for different destinations at once.
  void add(const TracedPacket& packet, GuestId destination, Place place);
  // Marks those that were sent before this interval, which must all have been added.
  void judge_before(int64_t interval);

 private:
  // The sequence numbers that a segment carries.
  struct Span {
    Instant sent;
    uint64_t flow;  // The sender and both ports.
    uint32_t start;
    uint32_t end;
    bool syn;
    Place place;
  };
  struct Sent {
    uint32_t first;
    uint32_t end;
    // The packets of one instant are not listed in the order of their sending, so each is held against earlier
    // instants.
    uint32_t end_before;
    Instant last_instant = kNever;
  };
  struct HashOfFlow {
    size_t operator()(uint64_t flow) const { return mix64(flow); }
  };
  // One guest's flows fit in a core's cache, where all of them together do not.
  struct alignas(64) Receiver {
    void judge_earliest();
    bool is_repeat(const Span& span);

    std::map<int64_t, std::vector<Span>> unjudged;  // By the interval of sending.
    tsl::robin_map<uint64_t, Sent, HashOfFlow> flows;
  };

  std::vector<Receiver> receivers_;
  std::mutex mutex_;
  std::map<int64_t, std::vector<Receiver*>> with_unjudged_;
};

}  // namespace simclock::records
