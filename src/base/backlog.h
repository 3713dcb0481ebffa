#pragma once

#include <cstdint>
#include <deque>
#include <utility>

#include "base/packet.h"
#include "base/time.h"

namespace simclock {

// The packets that wait for a link: when each starts to be sent, and its size. Equal ones at equal distances are kept
// as one train, so a queue of bulk traffic stays in the cache however long it is.
class Backlog {
 public:
  // These two leave out those that are `apart`, which wait their turn but take none of the queue's room.
  [[nodiscard]] uint64_t packets() const { return packets_; }
  [[nodiscard]] uint64_t bytes() const { return bytes_; }
  [[nodiscard]] uint64_t all_packets() const { return all_packets_; }
  [[nodiscard]] Instant next_start() const { return all_packets_ > 0 ? first_.starts : kNever; }

  void add(Instant starts, uint32_t size, bool apart = false) {
    packets_ += apart ? 0 : 1;
    bytes_ += apart ? 0 : size;
    if (all_packets_++ == 0) {
      first_ = {.starts = starts, .size = size, .apart = apart};
      return;
    }
    Train& last = later_.empty() ? first_ : later_.back();
    if (last.count == 1) {
      last.spacing = starts - last.starts;
    }
    if (last.size == size && last.apart == apart && last.starts + last.count * last.spacing == starts) {
      ++last.count;
    } else {
      later_.push_back({.starts = starts, .size = size, .apart = apart});
    }
  }

  void forget_started(Instant now) {
    while (all_packets_ > 0 && first_.starts <= now) {
      --all_packets_;
      packets_ -= first_.apart ? 0 : 1;
      bytes_ -= first_.apart ? 0 : first_.size;
      first_.starts += first_.spacing;
      if (--first_.count == 0 && all_packets_ > 0) {
        first_ = later_.front();
        later_.pop_front();
      }
    }
  }

  void clear() { *this = {}; }

  // Calls goes_on(starts, size) for each that takes room, in turn, until that is false.
  template <class Visit>
  void visit(Visit goes_on) const {
    visit_all([&](Instant starts, const Train& train) { return train.apart || goes_on(starts, uint32_t{train.size}); });
  }

  // The link, which is busy until `idle_at`, changes its bandwidth at `now`. Those that have started must have been
  // forgotten. Calls moved(old departure, start, departure) for what is left of the packet that is being sent, and then
  // for each that waits.
  template <class Moved>
  void retime(Instant now, Instant& idle_at, Bandwidth before, Bandwidth after, Moved moved) {
    if (idle_at <= now || before == after) {
      return;
    }
    const Instant first_departure = std::min(next_start(), idle_at);
    const __int128 work_left = __int128{(first_departure - now).count()} * before.bits_per_second;
    idle_at = now + Duration{static_cast<int64_t>((work_left + after.bits_per_second - 1) / after.bits_per_second)};
    moved(first_departure, now, idle_at);
    std::exchange(*this, {}).visit_all([&](Instant was_to_start, const Train& train) {
      add(idle_at, train.size, train.apart);
      const Instant starts = std::exchange(idle_at, idle_at + link_time(after, train.size));
      moved(was_to_start + link_time(before, train.size), starts, idle_at);
      return true;
    });
  }

 private:
  struct Train {
    Instant starts;
    Duration spacing{};
    uint32_t size : 31 = 0;
    bool apart : 1 = false;
    uint32_t count = 1;
  };

  template <class Visit>
  void visit_all(Visit goes_on) const {
    for (size_t place = 0; all_packets_ > 0 && place <= later_.size(); ++place) {
      const Train& train = place == 0 ? first_ : later_[place - 1];
      for (uint32_t packet = 0; packet < train.count; ++packet) {
        if (!goes_on(train.starts + packet * train.spacing, train)) {
          return;
        }
      }
    }
  }

  uint32_t all_packets_ = 0;
  uint32_t packets_ = 0;
  uint64_t bytes_ = 0;
  Train first_;
  std::deque<Train> later_;
};

}  // namespace simclock
