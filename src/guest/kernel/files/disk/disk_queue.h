#pragma once

#include <cstdint>
#include <optional>

#include "base/random.h"
#include "base/time.h"
#include "events/disk_forecast.h"
#include "guest/fault_dice.h"
#include "scenario/scenario.h"

namespace simclock::kernel {

// The device. Requests start in order at `iops` a second, take turns at `bandwidth`, and are answered `latency` later.
// It flushes once at a time, and one flush serves every sync that was ready when it began.
class DiskQueue {
 public:
  DiskQueue(const scenario::Disk& settings, Random random, guest::FaultDice dice = {})
      : settings_(settings), random_(random), dice_(dice) {}

  [[nodiscard]] const scenario::Disk& settings() const { return settings_; }
  // Requests that are queued already keep their times.
  void change(const scenario::Disk& settings) {
    settings_ = settings;
    forecasts_.reset();
  }
  // The same, but once its speed has changed, each byte gets the speed that there will be when its turn comes. Until
  // then it looks at no event, so that the runs of a study can share that time.
  void follow(const scenario::Disk& settings, const events::DiskForecast& forecast);
  // Ask once for each request.
  bool fails();

  // Each gives the instant of the answer.
  Instant transfer(Instant now, uint64_t bytes);
  Instant flush(Instant now);
  // When the bytes of all the requests so far will have moved.
  [[nodiscard]] Instant drained_at() const { return drained_at_; }
  // It has looked at no later event.
  [[nodiscard]] Instant foreseen_until() const { return forecasts_ ? drained_at_ : kStart; }

  void lose_power();

 private:
  struct Forecasts {
    events::DiskForecast as_made;
    events::DiskForecast of_starts = as_made;
    events::DiskForecast of_bytes = as_made;
  };

  Duration draw_flush_time();

  scenario::Disk settings_;
  std::optional<Forecasts> forecasts_;
  Random random_;
  guest::FaultDice dice_;
  Instant next_start_ = Instant::min();
  Instant drained_at_ = Instant::min();
  Instant flush_start_ = Instant::min();
  Instant flush_end_ = Instant::min();
};

}  // namespace simclock::kernel
