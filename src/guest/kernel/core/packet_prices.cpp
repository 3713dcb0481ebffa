#include "guest/kernel/core/packet_prices.h"

#include <netinet/in.h>

#include <algorithm>

#include "base/packet.h"

namespace simclock::kernel {

using scenario::Profile;

// Linux takes bulk TCP through its stack a train of segments at a time, and acknowledges each train once. So a full
// segment, or a bare acknowledgement that answers one, pays only its share. On the loopback a train is one packet.
bool PacketPrices::is_in_train(uint8_t protocol, size_t size) const {
  constexpr size_t kBareAcknowledgementBytes = 52;
  return protocol == IPPROTO_TCP && (size == mtu_ || (size <= kBareAcknowledgementBytes && unanswered_segments_ > 0));
}

scenario::Picoseconds PacketPrices::of(const Profile& prices, scenario::Price price, uint8_t protocol, size_t size) {
  constexpr size_t kTrainBytes = Profile::kSegmentsInATrain * kEthernetMtu;
  if (is_in_train(protocol, size)) {
    const bool is_full = size == mtu_;
    unanswered_segments_ = std::min<int>(unanswered_segments_ + (is_full ? 1 : -1), Profile::kSegmentsInATrain);
    return prices.*price * mtu_ / kTrainBytes + prices.packet_offloaded * (is_full ? mtu_ : 0) / kEthernetMtu;
  }
  return prices.*price + prices.packet_offloaded * (size / kEthernetMtu);
}

}  // namespace simclock::kernel
