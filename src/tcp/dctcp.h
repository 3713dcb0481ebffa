#pragma once

#include "tcp/congestion_control.h"

namespace simclock::tcp {

// RFC 8257: Reno that gives way in proportion to the share of segments that were marked.
class Dctcp final : public CongestionControl {
 public:
  void on_feedback(const Feedback& feedback) override;
  uint32_t threshold_after(Signal signal, uint32_t window) override;

 private:
  static constexpr uint32_t kWhole = 1024;

  uint32_t marked_share_ = kWhole;
  uint32_t delivered_ = 0;
  uint32_t marked_ = 0;
  Sequence round_end_;
  bool in_round_ = false;
};

}  // namespace simclock::tcp
