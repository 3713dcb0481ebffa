#include "tcp/congestion_window.h"

#include "tcp/cubic.h"
#include "tcp/dctcp.h"

namespace simclock::tcp {
namespace {

std::unique_ptr<CongestionControl> make_algorithm(Congestion kind) {
  switch (kind) {
    case Congestion::kCubic:
      return std::make_unique<Cubic>();
    case Congestion::kDctcp:
      return std::make_unique<Dctcp>();
    case Congestion::kReno:
      break;
  }
  return std::make_unique<CongestionControl>();
}

}  // namespace

void CongestionWindow::use(Congestion kind) {
  kind_ = kind;
  // DCTCP has to see every acknowledgement.
  algorithm_ = kind == Congestion::kDctcp ? make_algorithm(kind) : nullptr;
}

CongestionControl& CongestionWindow::algorithm() {
  if (!algorithm_) {
    algorithm_ = make_algorithm(kind_);
  }
  return *algorithm_;
}

void CongestionWindow::on_feedback(const Feedback& feedback) {
  if (!algorithm_ && !is_in_use()) {
    return;
  }
  algorithm().on_feedback(feedback);
  if (in_slow_start() && algorithm().ends_slow_start(feedback, size_)) {
    threshold_ = size_;
  }
}

void CongestionWindow::grow(const Feedback& feedback) {
  validated_at_ = feedback.now;  // As on Linux, so a window does not decay while acknowledgements come.
  if (!is_in_use()) {
    return;
  }
  const uint32_t for_slow_start = in_slow_start() ? std::min(feedback.delivered, threshold_ - size_) : 0;
  size_ += for_slow_start;
  if (for_slow_start == feedback.delivered) {
    return;
  }
  Feedback rest = feedback;
  rest.delivered -= for_slow_start;
  const uint32_t cost = algorithm().cost_of_growth(rest, size_);
  // Credit that was earned at a higher cost buys one segment, not a burst.
  credit_ = std::min(credit_, cost) + rest.delivered;
  size_ += credit_ / cost;
  credit_ %= cost;
}

void CongestionWindow::lower_threshold(Signal signal) {
  threshold_ = algorithm().threshold_after(signal, size_);
  credit_ = 0;
}

void CongestionWindow::collapse(uint32_t in_flight) {
  size_ = in_flight + 1;
  credit_ = 0;
  algorithm().on_timeout();
}

void CongestionWindow::note_use(Range outstanding, uint32_t segments, bool is_limit) {
  if (outstanding.begin >= round_end_ || is_limit || (!was_limit_ && segments > most_in_flight_)) {
    was_limit_ = is_limit;
    most_in_flight_ = segments;
    round_end_ = outstanding.end;
  }
}

void CongestionWindow::decay_if_unused(Instant now, uint32_t segments, Duration timeout) {
  if (!is_in_use()) {
    most_since_validated_ = std::max(most_since_validated_, segments);
    if (now - validated_at_ < timeout) {
      return;
    }
    if (const uint32_t used = std::max(most_since_validated_, kInitialSize); used < size_) {
      threshold_ = proven_threshold();
      size_ = (size_ + used) / 2;
    }
  }
  most_since_validated_ = 0;
  validated_at_ = now;
}

void CongestionWindow::restart_after_idle(Instant now, Duration idle, Duration timeout) {
  if (algorithm_) {
    algorithm_->on_idle(now, idle);
  }
  if (idle <= timeout) {
    return;
  }
  threshold_ = proven_threshold();
  if (size_ > kInitialSize) {
    size_ = std::max(size_ >> std::min<int64_t>(idle / timeout, 31), kInitialSize);
  }
  most_since_validated_ = 0;
  validated_at_ = now;
}

}  // namespace simclock::tcp
