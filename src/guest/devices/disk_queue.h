#pragma once

#include <cstdint>
#include <list>

#include "base/random.h"
#include "base/time.h"
#include "guest/devices/retiming.h"
#include "guest/fault_dice.h"
#include "scenario/scenario.h"

namespace simclock::devices {

// The device. Requests start in order at `iops` a second, take turns at `bandwidth`, and are answered `latency` later.
// It flushes once at a time, and one flush serves every sync that was ready when it began.
class DiskQueue {
 public:
  DiskQueue(const scenario::Disk& settings, Random random, guest::FaultDice dice = {})
      : settings_(settings), random_(random), dice_(dice) {}

  [[nodiscard]] const scenario::Disk& settings() const { return settings_; }
  // For a disk that no program has used yet. Requests that are queued already keep their times.
  void begin_with(const scenario::Disk& settings) { settings_ = settings; }
  // What is left of each request goes at the new `bandwidth` and `iops`. Whoever keeps an instant that this queue has
  // given must pass it through the result.
  [[nodiscard]] Retiming change(Instant now, const scenario::Disk& settings);
  // Ask once for each request.
  bool fails();

  // Each gives the instant of the answer.
  Instant transfer(Instant now, uint64_t bytes);
  Instant flush(Instant now);
  // When the bytes of all the requests so far will have moved.
  [[nodiscard]] Instant drained_at() const { return drained_at_; }

  void lose_power();

 private:
  struct Transfer {
    uint64_t bytes = 0;
    Instant starts;
    Instant moves;
    Instant drained;
    Duration latency{};

    [[nodiscard]] Instant answered() const { return drained + latency; }
  };
  struct Flush {
    Instant ready;  // The bytes of all the syncs that it serves have moved.
    Instant starts;
    Instant ends;
  };

  // Puts it behind all that have been given their times.
  void schedule(Transfer& transfer, Instant now);
  void reschedule_transfers(Instant now, const scenario::Disk& before);
  void reschedule_flushes(Instant now, const Retiming& of_bytes, Retiming& of_answers);
  bool share_last_flush(Instant ready);
  void add_flush(Instant ready, Duration length);
  Duration draw_flush_time();

  scenario::Disk settings_;
  Random random_;
  guest::FaultDice dice_;
  Instant next_start_ = Instant::min();
  Instant drained_at_ = Instant::min();
  // They include all that have not been answered.
  std::list<Transfer> transfers_;
  std::list<Flush> flushes_;
};

}  // namespace simclock::devices
