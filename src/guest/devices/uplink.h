#pragma once

#include <cstdint>

#include "base/backlog.h"
#include "base/packet.h"
#include "base/time.h"
#include "scenario/scenario.h"

namespace simclock::devices {

// The arithmetic of the queue in front of a guest's access link. It holds no packets: the network's port
// does, and works out the same times. Times may never go backward.
class Uplink {
 public:
  explicit Uplink(const scenario::LinkSpec& link) : bandwidth_(link.bandwidth), limit_(link.queue), ecn_(link.ecn) {}

  // A new bandwidth holds for all that has yet to be sent.
  void change(Instant now, const scenario::LinkSpec& link);
  void lose_power(Instant now);

  bool has_room(Instant now, size_t size);
  // The first instant with room for a packet of that size, if nothing is added before.
  Instant room_at(Instant now, size_t size);
  // Whether a packet that joins now is to be marked with ECN.
  bool is_congested(Instant now);
  // Adds a packet, room or not, and gives the instant at which its last bit leaves if no event comes.
  // One that is `apart` waits its turn like any other, but in its socket's buffer, and takes none of the queue's room.
  Instant add(Instant now, size_t size, bool apart = false);
  // How many packets have been added, and how many of those have left or been lost.
  [[nodiscard]] uint64_t added() const { return added_; }
  uint64_t gone(Instant now);
  [[nodiscard]] const scenario::QueueSize& limit() const { return limit_; }
  // It may still hold some that have started.
  [[nodiscard]] const Backlog& waiting() const { return waiting_; }
  [[nodiscard]] bool fits(uint64_t packets, uint64_t bytes) const {
    return (limit_.in_packets ? packets : bytes) <= limit_.amount;
  }

 private:
  Instant idle_at_;
  Bandwidth bandwidth_;
  uint64_t added_ = 0;
  scenario::QueueSize limit_;
  std::optional<scenario::QueueSize> ecn_;
  Backlog waiting_;  // Not the packet that is being sent.
};

}  // namespace simclock::devices
