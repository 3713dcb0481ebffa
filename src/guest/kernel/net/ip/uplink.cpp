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
  forecast_.emplace(scenario, guest, /*is_uplink=*/true, timeline);
}

void Uplink::forget_started(Instant now) {
  while (waiting_bytes_ > 0 && waiting_.front().starts <= now) {
    waiting_bytes_ -= waiting_.front().size;
    waiting_.pop_front();
  }
}

bool Uplink::has_room(Instant now, size_t size) {
  if (idle_at_ <= now) {
    return true;
  }
  forget_started(now);
  return fits(waiting_.size() + 1, waiting_bytes_ + size);
}

Instant Uplink::room_at(Instant now, size_t size) {
  if (has_room(now, size)) {
    return now;
  }
  uint64_t packets = waiting_.size() + 1;
  uint64_t bytes = waiting_bytes_ + size;
  for (const Waiting& packet : waiting_) {
    bytes -= packet.size;
    if (fits(--packets, bytes)) {
      return packet.starts;
    }
  }
  return idle_at_;
}

bool Uplink::is_congested(Instant now) {
  if (!ecn_) {
    return false;
  }
  forget_started(now);
  return idle_at_ > now && (ecn_->in_packets ? waiting_.size() : waiting_bytes_) >= ecn_->amount;
}

Instant Uplink::add(Instant now, size_t size, bool apart) {
  forget_started(now);
  if (idle_at_ > now && !apart) {
    waiting_.push_back({idle_at_, size});
    waiting_bytes_ += size;
  }
  const Bandwidth bandwidth =
      idle_at_ > now && forecast_ ? forecast_->at(guest::world().scenario(), idle_at_) : bandwidth_;
  idle_at_ = std::max(idle_at_, now) + link_time(bandwidth, size);
  return idle_at_;
}

}  // namespace simclock::kernel
