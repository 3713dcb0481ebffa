#include "guest/devices/uplink.h"

#include <algorithm>

namespace simclock::devices {

void Uplink::change(Instant now, const scenario::LinkSpec& link) {
  waiting_.forget_started(now - 1ns);
  waiting_.retime(now, idle_at_, bandwidth_, link.bandwidth, [](Instant, Instant, Instant) {});
  bandwidth_ = link.bandwidth;
  limit_ = link.queue;
  ecn_ = link.ecn;
}

void Uplink::lose_power(Instant now) {
  waiting_.clear();
  idle_at_ = std::min(idle_at_, now);
}

uint64_t Uplink::gone(Instant now) {
  waiting_.forget_started(now);
  return added_ - waiting_.all_packets() - (idle_at_ > now ? 1 : 0);
}

bool Uplink::has_room(Instant now, size_t size) {
  if (idle_at_ <= now) {
    return true;
  }
  waiting_.forget_started(now);
  return fits(waiting_.packets() + 1, waiting_.bytes() + size);
}

Instant Uplink::room_at(Instant now, size_t size) {
  if (has_room(now, size)) {
    return now;
  }
  uint64_t packets = waiting_.packets() + 1;
  uint64_t bytes = waiting_.bytes() + size;
  Instant room = idle_at_;
  waiting_.visit([&](Instant starts, uint32_t its_size) {
    const bool has_room = fits(--packets, bytes -= its_size);
    room = has_room ? starts : room;
    return !has_room;
  });
  return room;
}

bool Uplink::is_congested(Instant now) {
  if (!ecn_) {
    return false;
  }
  waiting_.forget_started(now);
  return idle_at_ > now && (ecn_->in_packets ? waiting_.packets() : waiting_.bytes()) >= ecn_->amount;
}

Instant Uplink::add(Instant now, size_t size, bool apart) {
  waiting_.forget_started(now);
  if (idle_at_ > now) {
    waiting_.add(idle_at_, size, apart);
  }
  ++added_;
  idle_at_ = std::max(idle_at_, now) + link_time(bandwidth_, size);
  return idle_at_;
}

}  // namespace simclock::devices
