#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace simclock::tcp {

// Spaces a sender's batches, as Linux does once a program has set SO_MAX_PACING_RATE. Rates are bytes a second.
class Pacer {
 public:
  static constexpr uint64_t kNoLimit = UINT64_MAX;

  explicit Pacer(uint32_t segments_sent) : free_segments_(kFirstSegments - std::min(segments_sent, kFirstSegments)) {}

  // Whether the next segment has to wait. If so, deadline() is when it may go.
  bool holds(Instant now) {
    const bool is_held = !is_in_batch_ && !is_exempt_ && now < next_at_;
    deadline_ = is_held ? next_at_ : kNever;
    return is_held;
  }
  // The segment that a timer sends does not wait.
  void exempt_next() { is_exempt_ = true; }
  void on_sent(Instant now, uint32_t size, uint64_t rate, bool ends_batch);
  void end_burst() { is_in_batch_ = is_exempt_ = false; }
  void on_timer(Instant now) { deadline_ = now >= deadline_ ? kNever : deadline_; }

  // Whether a timer sent the last batch before it was due.
  [[nodiscard]] bool is_ahead(Instant now) const { return now < batch_began_at_; }
  [[nodiscard]] Instant deadline() const { return deadline_; }
  [[nodiscard]] Instant next_at() const { return next_at_; }

  uint64_t limit = kNoLimit;

 private:
  static constexpr uint32_t kFirstSegments = 10;

  Instant next_at_;
  Instant deadline_ = kNever;
  Instant batch_began_at_;
  Duration lateness_{};  // Of that batch.
  uint64_t batch_bytes_ = 0;
  uint32_t free_segments_;  // Nothing waits until the first window has gone.
  bool is_in_batch_ = false;
  bool is_exempt_ = false;
};

}  // namespace simclock::tcp
