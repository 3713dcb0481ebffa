#pragma once

#include <cstddef>
#include <list>

#include "base/time.h"
#include "guest/kernel/net/ip/uplink.h"
#include "guest/kernel/net/socket/socket.h"

namespace simclock::kernel {

// The datagrams of one socket that have yet to leave the guest.
class UnsentDatagrams {
 public:
  void add(Instant now, Instant leaves, size_t ip_bytes) {
    forget_sent(now);
    datagrams_.emplace_back(leaves, ip_bytes);
    bytes_ += ip_bytes;
    cost_ += buffer_cost(ip_bytes);
  }

  // Whether the socket has room for one more, and the uplink would have too if no other socket used it.
  bool leave_room(Instant now, size_t ip_bytes, size_t buffer_size, const Uplink& uplink) {
    forget_sent(now);
    return cost_ < buffer_size && uplink.fits(datagrams_.size() + 1, bytes_ + ip_bytes);
  }

  [[nodiscard]] size_t cost_at(Instant now) const {
    size_t cost = 0;
    for (const auto& [leaves, ip_bytes] : datagrams_) {
      cost += leaves > now ? buffer_cost(ip_bytes) : 0;
    }
    return cost;
  }

 private:
  void forget_sent(Instant now) {
    for (; !datagrams_.empty() && datagrams_.front().first <= now; datagrams_.pop_front()) {
      bytes_ -= datagrams_.front().second;
      cost_ -= buffer_cost(datagrams_.front().second);
    }
  }

  std::list<std::pair<Instant, size_t>> datagrams_;
  size_t bytes_ = 0;
  size_t cost_ = 0;
};

}  // namespace simclock::kernel
