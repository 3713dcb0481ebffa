#pragma once

#include <cstdint>
#include <memory>

#include "base/prefetch.h"
#include "tcp/congestion_control.h"
#include "tcp/options.h"

namespace simclock::tcp {

// How many segments may be in flight. It grows only while it is in use, and decays while it is not (RFC 2861).
class CongestionWindow {
 public:
  static constexpr uint32_t kInitialSize = 10;
  static constexpr uint32_t kNoThreshold = INT32_MAX;

  void use(Congestion kind);

  [[nodiscard]] uint32_t size() const { return size_; }
  [[nodiscard]] uint32_t threshold() const { return threshold_; }
  // The threshold to remember when the window shrinks for a reason other than congestion.
  [[nodiscard]] uint32_t proven_threshold() const { return std::max(threshold_, size_ / 2 + size_ / 4); }
  void set_size(uint32_t size) { size_ = size; }
  void set_threshold(uint32_t threshold) { threshold_ = threshold; }

  void prefetch_algorithm() const {
    if (algorithm_) {
      prefetch_lines<2>(algorithm_.get());
    }
  }
  void on_feedback(const Feedback& feedback);
  void grow(const Feedback& feedback);
  void lower_threshold(Signal signal);
  void collapse(uint32_t in_flight);

  // After a burst. `is_limit` says that this window ended it.
  void note_use(Range outstanding, uint32_t segments, bool is_limit);
  void decay_if_unused(Instant now, uint32_t segments, Duration timeout);
  void restart_after_idle(Instant now, Duration idle, Duration timeout);

 private:
  [[nodiscard]] bool in_slow_start() const { return size_ < threshold_; }
  [[nodiscard]] bool is_in_use() const { return was_limit_ || (in_slow_start() && size_ < 2 * most_in_flight_); }
  CongestionControl& algorithm();

  // Made on first use: a connection that only trades small messages never needs one.
  std::unique_ptr<CongestionControl> algorithm_;
  Instant validated_at_;
  uint32_t size_ = kInitialSize;
  uint32_t threshold_ = kNoThreshold;
  uint32_t credit_ = 0;
  uint32_t most_in_flight_ = 0;
  uint32_t most_since_validated_ = 0;
  Sequence round_end_;
  bool was_limit_ = false;
  Congestion kind_ = Congestion::kCubic;
};

}  // namespace simclock::tcp
