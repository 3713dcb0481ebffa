#pragma once

#include <tsl/robin_map.h>

#include <optional>
#include <utility>
#include <vector>

#include "base/hash.h"
#include "records/format/packet_decoder.h"

namespace simclock::records {

// The sequence numbers that a TCP segment carries.
struct SequenceSpan {
  // Nothing for a packet that carries none. It needs the packet's bytes.
  static std::optional<SequenceSpan> of(const TracedPacket& packet, GuestId destination, int64_t recorded_in);

  std::pair<Instant, uint32_t> sent;  // With its turn in that instant.
  int64_t recorded_in;
  uint64_t flow;  // The sender and both ports.
  GuestId destination;
  uint32_t start;
  uint32_t end;
  bool syn;
};

// Finds the TCP segments that carry sequence numbers which their sender had sent before.
class Retransmissions {
 public:
  explicit Retransmissions(size_t guests) : receivers_(guests) {}

  // Each interval's segments are added, from the start of the run, and then judged. `verdict` may be null.
  void add(const SequenceSpan& span, bool* verdict);
  void judge();

 private:
  struct Sent {
    uint32_t first;
    uint32_t end;
    // Records without turns do not tell the order within an instant, so there each is held against earlier instants.
    uint32_t end_before;
    std::pair<Instant, uint32_t> last_sent{kNever, 0};
  };
  struct HashOfFlow {
    size_t operator()(uint64_t flow) const { return mix64(flow); }
  };
  // One guest's flows fit in a core's cache, where all of them together do not.
  struct Receiver {
    bool is_repeat(const SequenceSpan& span);

    std::vector<std::pair<SequenceSpan, bool*>> unjudged;
    tsl::robin_map<uint64_t, Sent, HashOfFlow> flows;
  };

  std::vector<Receiver> receivers_;
  std::vector<Receiver*> with_unjudged_;
};

}  // namespace simclock::records
