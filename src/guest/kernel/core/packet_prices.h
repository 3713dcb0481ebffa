#pragma once

#include <cstddef>
#include <cstdint>

#include "scenario/profile.h"

namespace simclock::kernel {

// What one guest's packets cost it.
class PacketPrices {
 public:
  explicit PacketPrices(size_t mtu) : mtu_(mtu) {}

  // A core that takes in a train polls for more, so such a packet does not wait for one to wake.
  [[nodiscard]] bool is_in_train(uint8_t protocol, size_t size) const;
  // `price` is that of sending or of receiving, and `size` includes the IP header.
  scenario::Picoseconds of(const scenario::Profile& prices, scenario::Price price, uint8_t protocol, size_t size);

 private:
  uint16_t mtu_;
  uint8_t unanswered_segments_ = 0;  // Of trains, in either direction.
};

}  // namespace simclock::kernel
