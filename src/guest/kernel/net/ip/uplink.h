#pragma once

#include <cstdint>
#include <memory>

#include "base/backlog.h"
#include "base/packet.h"
#include "base/time.h"
#include "events/bandwidth_forecast.h"
#include "scenario/scenario.h"

namespace simclock::kernel {

// The arithmetic of the queue in front of a guest's access link. It holds no packets. Times may never go backward.
class Uplink {
 public:
  explicit Uplink(const scenario::LinkSpec& link) : bandwidth_(link.bandwidth), limit_(link.queue), ecn_(link.ecn) {}

  // Takes the settings that this guest of the world has there in its timeline, and looks ahead for the bandwidth.
  void follow(GuestId guest, const events::Timeline& timeline = {});

  bool has_room(Instant now, size_t size);
  // The first instant with room for a packet of that size, if nothing is added before.
  Instant room_at(Instant now, size_t size);
  // Whether a packet that joins now is to be marked with ECN.
  bool is_congested(Instant now);
  // Adds a packet, room or not, and gives the instant at which its last bit leaves.
  // One that is `apart` waits its turn like any other, but in its socket's buffer, and takes none of the queue's room.
  Instant add(Instant now, size_t size, bool apart = false);
  [[nodiscard]] Instant idle_at() const { return idle_at_; }
  [[nodiscard]] bool fits(uint64_t packets, uint64_t bytes) const {
    return (limit_.in_packets ? packets : bytes) <= limit_.amount;
  }

 private:
  Instant idle_at_;
  Bandwidth bandwidth_;
  std::unique_ptr<events::BandwidthForecast> forecast_;
  scenario::QueueSize limit_;
  std::optional<scenario::QueueSize> ecn_;
  Backlog waiting_;  // Not the packet that is being sent.
};

}  // namespace simclock::kernel
