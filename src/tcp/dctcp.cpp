#include "tcp/dctcp.h"

namespace simclock::tcp {

void Dctcp::on_feedback(const Feedback& feedback) {
  constexpr uint32_t kHistory = 16;
  delivered_ += feedback.delivered;
  marked_ += feedback.marked ? feedback.delivered : 0;
  if (in_round_ && feedback.outstanding.begin < round_end_) {
    return;
  }
  marked_share_ -= marked_share_ < kHistory ? marked_share_ : marked_share_ / kHistory;
  marked_share_ = std::min(marked_share_ + marked_ * (kWhole / kHistory) / std::max(delivered_, 1U), kWhole);
  delivered_ = marked_ = 0;
  round_end_ = feedback.outstanding.end;
  in_round_ = true;
}

uint32_t Dctcp::threshold_after(Signal signal, uint32_t window) {
  const uint32_t share = signal == Signal::kLoss ? kWhole : marked_share_;
  return std::max(window - window * share / (2 * kWhole), kMinThreshold);
}

}  // namespace simclock::tcp
