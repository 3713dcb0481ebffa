#pragma once

#include <optional>

#include "tcp/congestion_control.h"

namespace simclock::tcp {

// Leaves slow start before it causes loss: when a train of acknowledgements fills half a round trip, or delay rises.
class HyStart {
 public:
  bool has_found_capacity(const Feedback& feedback, uint32_t window);

 private:
  bool is_long_train(const Feedback& feedback);
  bool is_delayed(const Feedback& feedback);

  std::optional<Sequence> round_end_;
  Instant round_start_;
  Instant train_end_;
  Duration least_ = kForever;  // Of data. The handshake's round trip is shorter, since its segments are.
  Duration least_this_round_ = kForever;
  uint32_t samples_ = 0;
  bool found_ = false;
};

// RFC 9438, in integers so that every host computes the same.
class Cubic final : public CongestionControl {
 public:
  bool ends_slow_start(const Feedback& feedback, uint32_t window) override;
  uint32_t cost_of_growth(const Feedback& feedback, uint32_t window) override;
  uint32_t threshold_after(Signal signal, uint32_t window) override;
  void on_timeout() override { *this = {}; }
  void on_idle(Instant now, Duration idle) override;

 private:
  void start_epoch(const Feedback& feedback, uint32_t window);
  [[nodiscard]] uint32_t cost_on_curve(const Feedback& feedback, uint32_t window) const;
  uint32_t cost_for_reno(uint32_t window);

  HyStart hystart_;
  Instant epoch_start_ = kNever;
  Duration time_to_plateau_{};
  uint32_t plateau_ = 0;
  uint32_t window_at_loss_ = 0;
  uint32_t reno_window_ = 0;
  uint32_t reno_credit_ = 0;
  uint32_t cost_ = 0;
  uint32_t costed_window_ = 0;
  Instant costed_at_;
};

}  // namespace simclock::tcp
