#include "guest/kernel/files/disk/disk_queue.h"

#include <algorithm>

#include "base/exponential.h"

namespace simclock::kernel {

Instant DiskQueue::transfer(Instant now, uint64_t bytes) {
  const Instant start = std::max(now, next_start_);
  next_start_ = start + Duration{1s} / settings_.iops;
  drained_at_ = std::max(start, drained_at_) + settings_.bandwidth.time_for(bytes);
  return drained_at_ + settings_.latency;
}

Instant DiskQueue::flush(Instant now) {
  if (const Instant ready = std::max(now, drained_at_); ready > flush_start_) {
    flush_start_ = std::max(ready, flush_end_);
    flush_end_ = flush_start_ + draw_flush_time();
  }
  return flush_end_;
}

Duration DiskQueue::draw_flush_time() {
  const double change =
      static_cast<double>(settings_.fsync.count()) * settings_.spread * (draw_exponential(random_) - 1);
  return settings_.fsync + Duration{static_cast<int64_t>(change)};
}

}  // namespace simclock::kernel
