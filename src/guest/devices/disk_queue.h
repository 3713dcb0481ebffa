#pragma once

#include <cstdint>
#include <list>
#include <optional>

#include "base/random.h"
#include "base/time.h"
#include "guest/devices/retiming.h"
#include "guest/devices/stall_times.h"
#include "guest/fault_dice.h"
#include "scenario/scenario.h"

namespace simclock::devices {

// The device. Requests start in order at `iops` a second, take turns at `bandwidth`, and are answered `latency` later.
// It flushes once at a time, and one flush serves every sync that was ready when it began.
// One that goes on where the last ended needs no `seek`. It also merges with that one, and so does not count against
// `iops`, unless it goes the other way, a flush came between them, or together they would be too large.
class DiskQueue {
 public:
  static constexpr uint64_t kSectorBytes = 512;
  // It lets a hard disk of 150 IOPS move 300 MB/s, and still lets a very low `iops` slow a sequence.
  static constexpr uint64_t kLargestMerged = 2 << 20;
  struct Place {
    uint64_t sector = 0;
    bool is_written = false;
  };

  DiskQueue(const scenario::Disk& settings, Random random, guest::FaultDice dice = {})
      : random_(random), dice_(dice), key_of_stalls_(mix64(Random(random).next())) {
    begin_with(kStart, settings);
  }

  [[nodiscard]] const scenario::Disk& settings() const { return settings_; }
  // For a disk that no program has used yet. Requests that are queued already keep their times.
  void begin_with(Instant now, const scenario::Disk& settings);
  // What is left of each request goes at the new `bandwidth` and `iops`, and meets the new `stalls`. Whoever keeps an
  // instant that this queue has given must pass it through the result.
  [[nodiscard]] Retiming change(Instant now, const scenario::Disk& settings);
  // Ask once for each request.
  bool fails();

  // Each gives the instant of the answer. A request with no place is in no sequence.
  Instant transfer(Instant now, uint64_t bytes, std::optional<Place> place = {});
  Instant flush(Instant now);
  // When the bytes of all the requests so far will have moved.
  [[nodiscard]] Instant drained_at() const { return drained_at_; }
  // How much longer than usual one piece of work keeps the disk, so that its seek is worth the time.
  [[nodiscard]] Duration time_to_stay() const { return 2 * settings_.seek; }

  void lose_power();

 private:
  struct Transfer {
    uint64_t bytes = 0;
    Instant starts;
    Instant has_turn;
    Instant moves;
    Instant drained;
    Duration latency{};
    Duration seek{};

    [[nodiscard]] Instant answered() const { return drained + latency; }
  };
  struct Flush {
    Instant ready;  // The bytes of all the syncs that it serves have moved.
    Instant starts;
    Instant ends;
    Duration length{};
  };

  // Puts it behind all that have been given their times.
  void schedule(Transfer& transfer, Instant now);
  void reschedule_transfers(Instant now, const scenario::Disk& before, const StallTimes& stalls_before);
  void reschedule_flushes(Instant now, const StallTimes& stalls_before, const Retiming& of_bytes, Retiming& of_answers);
  bool share_last_flush(Instant ready);
  void add_flush(Instant ready, Duration length);
  Duration draw_flush_time();
  void draw_stalls(Instant now);

  scenario::Disk settings_;
  Random random_;
  guest::FaultDice dice_;
  uint64_t key_of_stalls_;
  StallTimes stalls_;
  std::optional<Place> head_;   // Just past the last request.
  uint64_t room_to_merge_ = 0;  // In bytes.
  Instant next_start_ = Instant::min();
  Instant drained_at_ = Instant::min();
  // They include all that have not been answered.
  std::list<Transfer> transfers_;
  std::list<Flush> flushes_;
};

}  // namespace simclock::devices
