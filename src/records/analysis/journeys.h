#pragma once

// The trace holds each packet's two ends only. The network is a function of what was sent into it, so the hops are
// worked out by sending the whole trace through it again.

#include <functional>
#include <vector>

#include "network/port_id.h"
#include "records/analysis/packet_order.h"

namespace simclock::records {

struct Journey {
  struct Hop {
    network::PortId port;
    Instant joined;
    Duration queued;
    Instant arrived;  // At the far end; kNever if it was dropped here.
  };

  ShownPacket packet;          // Without its bytes.
  std::vector<Hop> hops;       // None if the records do not tell them.
  bool matches_trace = false;  // Whether it ended where and when the trace says.
  bool turn_is_guessed = false;
};

// For the filter's packets, in the order in which they were sent. Needs the run's network. Each core replays about so
// many packets at a time, which changes no journey.
void for_each_journey(const SavedRun& run, const Filter& filter, const std::function<void(const Journey&)>& take,
                      size_t packets_in_a_stretch = 1 << 17);

}  // namespace simclock::records
