#pragma once

#include <cstddef>
#include <list>

#include "base/time.h"
#include "guest/devices/uplink.h"
#include "guest/kernel/net/socket/socket.h"

namespace simclock::kernel {

// The datagrams of one socket that have yet to leave the guest.
class UnsentDatagrams {
 public:
  // It is the last that the uplink got.
  void add(Instant now, size_t ip_bytes, devices::Uplink& uplink) {
    forget_sent(uplink.gone(now));
    datagrams_.emplace_back(uplink.added(), ip_bytes);
    bytes_ += ip_bytes;
    cost_ += buffer_cost(ip_bytes);
  }

  // Whether the socket has room for one more, and the uplink would have too if no other socket used it.
  bool leave_room(Instant now, size_t ip_bytes, size_t buffer_size, devices::Uplink& uplink) {
    forget_sent(uplink.gone(now));
    return cost_ < buffer_size && uplink.fits(datagrams_.size() + 1, bytes_ + ip_bytes);
  }

  [[nodiscard]] size_t cost_at(Instant now, devices::Uplink& uplink) const {
    const uint64_t gone = uplink.gone(now);
    size_t cost = 0;
    for (const auto& [number, ip_bytes] : datagrams_) {
      cost += number > gone ? buffer_cost(ip_bytes) : 0;
    }
    return cost;
  }

 private:
  void forget_sent(uint64_t gone) {
    for (; !datagrams_.empty() && datagrams_.front().first <= gone; datagrams_.pop_front()) {
      bytes_ -= datagrams_.front().second;
      cost_ -= buffer_cost(datagrams_.front().second);
    }
  }

  std::list<std::pair<uint64_t, size_t>> datagrams_;  // By their numbers among the uplink's packets.
  size_t bytes_ = 0;
  size_t cost_ = 0;
};

}  // namespace simclock::kernel
