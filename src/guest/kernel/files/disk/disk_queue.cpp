#include "guest/kernel/files/disk/disk_queue.h"

#include <algorithm>
#include <utility>

#include "base/exponential.h"
#include "guest/world.h"

namespace simclock::kernel {

void DiskQueue::follow(const scenario::Disk& settings, const events::DiskForecast& forecast) {
  if (forecasts_ || settings.bandwidth != settings_.bandwidth || settings.iops != settings_.iops) {
    forecasts_ = Forecasts{forecast};
  }
  settings_ = settings;
}

bool DiskQueue::fails() { return dice_.strikes(settings_.errors, guest::world().scenario().fault_seed); }

void DiskQueue::lose_power() {
  next_start_ = drained_at_ = flush_start_ = flush_end_ = Instant::min();
  if (forecasts_) {
    forecasts_ = Forecasts{forecasts_->as_made};
  }
}

Instant DiskQueue::transfer(Instant now, uint64_t bytes) {
  const auto settings_at = [&](events::DiskForecast Forecasts::*which, Instant at) -> const scenario::Disk& {
    return forecasts_ && at > now ? ((*forecasts_).*which).at(guest::world().scenario(), at) : settings_;
  };
  const Instant start = std::max(now, next_start_);
  next_start_ = start + Duration{1s} / settings_at(&Forecasts::of_starts, start).iops;
  const Instant moves = std::max(start, drained_at_);
  Bandwidth rate = settings_at(&Forecasts::of_bytes, moves).bandwidth;
  drained_at_ = moves + rate.time_for(bytes);
  while (forecasts_ && forecasts_->of_bytes.next_event(guest::world().scenario()) < drained_at_) {
    const Instant change = std::max(moves, forecasts_->of_bytes.next_event(guest::world().scenario()));
    const Bandwidth before = std::exchange(rate, forecasts_->of_bytes.at(guest::world().scenario(), change).bandwidth);
    const __int128 left = __int128{(drained_at_ - change).count()} * before.bits_per_second / rate.bits_per_second;
    drained_at_ = change + Duration{static_cast<int64_t>(left)};
  }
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
  Random of_fault = settings_.is_spread_a_fault
                        ? Random(guest::world().scenario().fault_seed, as_text(bytes_of(random_.next())))
                        : Random();
  const double change = static_cast<double>(settings_.fsync.count()) * settings_.spread *
                        (draw_exponential(settings_.is_spread_a_fault ? of_fault : random_) - 1);
  return settings_.fsync + Duration{static_cast<int64_t>(change)};
}

}  // namespace simclock::kernel
