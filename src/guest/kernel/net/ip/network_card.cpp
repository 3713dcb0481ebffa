#include "guest/kernel/net/ip/network_card.h"

#include <sys/epoll.h>

#include "guest/world.h"

namespace simclock::kernel {

NetworkCard::NetworkCard(Kernel& kernel, uint8_t number, Ipv4Address address, uint8_t prefix_bits,
                         const scenario::LinkSpec& link)
    : Timer(kernel.timers(), TimeBase::kTrue),
      address(address),
      uplink(link),
      kernel_(kernel),
      mtu_(guest::world().scenario().network.mtu),
      number_(number),
      prefix_bits_(prefix_bits) {}

void NetworkCard::wait_for_room(Waiter& waiter) {
  if (!waiter.is_linked()) {
    line_.push_back(waiter);
  }
  if (deadline() == kNever) {
    set(uplink.room_at(kernel_.now(), mtu_));
  }
}

// One that fills the queue again goes to the back, so senders take turns.
void NetworkCard::on_expiry() {
  serving_line_ = true;
  while (!line_.empty() && uplink.has_room(kernel_.now(), mtu_)) {
    Waiter& first = line_.front();
    line_.pop_front();
    first.on_events(EPOLLOUT);
  }
  serving_line_ = false;
  set_room_alarm();
}

void NetworkCard::set_room_alarm() { set(line_.empty() ? kNever : uplink.room_at(kernel_.now(), mtu_)); }

void NetworkCard::change_uplink(const scenario::LinkSpec& link) {
  uplink.change(kernel_.now(), link);
  set_room_alarm();
}

void NetworkCard::lose_power() {
  uplink.lose_power(kernel_.now());
  set_room_alarm();
}

}  // namespace simclock::kernel
