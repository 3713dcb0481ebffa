#include "guest/kernel/net/ip/uplink.h"

#include <algorithm>

#include "guest/world.h"

namespace simclock::kernel {

void Uplink::follow(GuestId guest, const events::Timeline& timeline) {
  const scenario::Scenario& scenario = guest::world().scenario();
  const scenario::LinkSpec link = timeline.settings(scenario, guest).uplink;
  bandwidth_ = link.bandwidth;
  limit_ = link.queue;
  ecn_ = link.ecn;
  forecast_ = std::make_unique<events::BandwidthForecast>(scenario, guest, /*is_uplink=*/true, timeline);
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
  if (idle_at_ > now && !apart) {
    waiting_.add(idle_at_, size);
  }
  const Bandwidth bandwidth =
      idle_at_ > now && forecast_ ? forecast_->at(guest::world().scenario(), idle_at_) : bandwidth_;
  idle_at_ = std::max(idle_at_, now) + link_time(bandwidth, size);
  return idle_at_;
}

}  // namespace simclock::kernel
