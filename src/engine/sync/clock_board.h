#pragma once

#include <algorithm>
#include <atomic>

#include "base/prefetch.h"
#include "base/time.h"

namespace simclock::engine {

// The clock of a worker that has not started.
inline constexpr Instant kNotStarted{-kForever / 2};

// What a worker knew at one moment. Idle time is skipped from these alone: see Exchange::skip_idle_time.
struct Outlook {
  Instant clock = kNotStarted;
  Instant sent_until = kNever;  // Every packet that it had sent away was due before this, or is in `next_event`.
  Instant next_event = kNotStarted;

  bool operator==(const Outlook&) const = default;
  void include(const Outlook& other) {
    *this = {std::min(clock, other.clock), std::max(sent_until, other.sent_until),
             std::min(next_event, other.next_event)};
  }
};

// Skipping costs a message to every host, so it must save several rounds.
inline constexpr int kRoundsWorthSkipping = 4;

// Whether an outlook would let another host skip further than the one that it was told. `sent_until` is the latest
// known.
inline bool is_news_for_skipping(const Outlook& told, const Outlook& now, Instant sent_until) {
  return now.clock >= sent_until && (told.clock < sent_until || told.next_event != now.next_event);
}

// What hosts tell each other of a worker. That of several workers together can stand in for any of them.
struct WorkerState {
  Instant clock = kNotStarted;
  Outlook outlook;
  Instant earliest = kNotStarted;  // As in PromiseBook, for a single worker.

  void include(const WorkerState& other) {
    clock = std::min(clock, other.clock);
    outlook.include(other.outlook);
  }
};

// How a worker's guests bear on the end of the run. Each time is set once, or only falls.
struct News {
  Instant settled = kNever;  // When the last of them settled.
  Instant failed = kNever;   // When the first of them failed.

  bool operator==(const News&) const = default;
};

// Names the last packet that was put into any of a worker's rings. No two are alike.
using Stamp = uint64_t;

// What one worker shows the others, in shared memory. A worker on another host has a copy that the relay keeps up.
class ClockBoard {
 public:
  // It has done everything before this shifted time, and sent what came of it.
  alignas(kCacheLine) std::atomic<Instant> clock{kNotStarted};
  std::atomic<uint32_t> sleepers{0};  // Workers to be woken when the clock moves.
  // It has nothing to do before this, unless a packet has come after `stamp_seen`. That is written last, and read
  // first.
  std::atomic<Instant> quiet_until{kNotStarted};
  std::atomic<Stamp> stamp_seen{0};

  std::atomic<Instant> settled{kNever};
  std::atomic<Instant> failed{kNever};

  [[nodiscard]] News news() const { return {settled.load(), failed.load()}; }

  // A sequence lock, with one writer.
  void set_outlook(const Outlook& outlook) {
    const uint64_t version = version_.load(std::memory_order_relaxed);
    version_.store(version + 1, std::memory_order_relaxed);
    outlook_clock_.store(outlook.clock, std::memory_order_release);
    sent_until_.store(outlook.sent_until, std::memory_order_release);
    next_event_.store(outlook.next_event, std::memory_order_release);
    version_.store(version + 2, std::memory_order_release);
  }

  // A writer that is caught midway gives the outlook of a worker that has not started, which allows no skipping.
  // Waiting for it instead could be for ever, if it was killed there.
  [[nodiscard]] Outlook outlook() const {
    for (int attempt = 0; attempt < 100; ++attempt) {
      const uint64_t version = version_.load();
      const Outlook outlook{outlook_clock_.load(), sent_until_.load(), next_event_.load()};
      if (version % 2 == 0 && version == version_.load()) {
        return outlook;
      }
    }
    return {};
  }

 private:
  alignas(kCacheLine) std::atomic<uint64_t> version_{0};
  std::atomic<Instant> outlook_clock_{kNotStarted};
  std::atomic<Instant> sent_until_{kNever};
  std::atomic<Instant> next_event_{kNotStarted};
};

}  // namespace simclock::engine
