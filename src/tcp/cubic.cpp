#include "tcp/cubic.h"

#include <boost/range/irange.hpp>

namespace simclock::tcp {
namespace {

using std::chrono::milliseconds;

// The window is 0.4 t^3 segments from its plateau at t seconds.
constexpr int64_t kCubedMillisecondsPerSegment = 2'500'000'000;
constexpr int64_t kMaxMilliseconds = 1'000'000;
constexpr uint32_t kWhole = 1024;
constexpr uint32_t kKeptAfterLoss = 717;
constexpr uint32_t kNoLimit = UINT32_MAX;

int64_t cube_root(int64_t value) {
  const auto roots = boost::irange(kMaxMilliseconds);
  return *std::partition_point(roots.begin(), roots.end(),
                               [value](int64_t root) { return root * root * root < value; });
}

}  // namespace

bool HyStart::has_found_capacity(const Feedback& feedback, uint32_t window) {
  constexpr uint32_t kLeastWindow = 16;
  if (found_ || feedback.sample == Duration::zero()) {
    return false;
  }
  least_ = std::min(least_, feedback.sample);
  if (!round_end_ || feedback.outstanding.begin > *round_end_) {
    least_this_round_ = kForever;
    samples_ = 0;
    round_end_ = feedback.outstanding.end;
    round_start_ = train_end_ = feedback.now;
  }
  found_ = window >= kLeastWindow && (is_long_train(feedback) || is_delayed(feedback));
  return found_;
}

bool HyStart::is_long_train(const Feedback& feedback) {
  if (feedback.now - train_end_ > 2ms) {
    return false;
  }
  train_end_ = feedback.now;
  // Linux allows for the time that four of its largest batches take.
  const Duration bursts = std::chrono::microseconds(4'000'000 * kLargestBatchBytes / feedback.pace);
  // Pacing itself spreads a window over half a round trip.
  const Duration round = least_ + std::min<Duration>(bursts, 1ms);
  return microseconds_between(round_start_, feedback.now) > (feedback.is_paced ? round : round / 2);
}

bool HyStart::is_delayed(const Feedback& feedback) {
  constexpr uint32_t kSamplesNeeded = 8;
  least_this_round_ = std::min(least_this_round_, feedback.sample);
  return ++samples_ > kSamplesNeeded && least_this_round_ > least_ + std::clamp<Duration>(least_ / 8, 4ms, 16ms);
}

bool Cubic::ends_slow_start(const Feedback& feedback, uint32_t window) {
  const bool is_settling = epoch_start_ != kNever && feedback.now - epoch_start_ < 1s;
  return !is_settling && hystart_.has_found_capacity(feedback, window);
}

uint32_t Cubic::cost_of_growth(const Feedback& feedback, uint32_t window) {
  reno_credit_ += feedback.delivered;
  if (window == costed_window_ && to_timestamp_tick(feedback.now) - to_timestamp_tick(costed_at_) <= 31ms) {
    return cost_;
  }
  // Linux consults the curve once a tick. Where a tick holds many round trips, Reno's pace then outlasts a change of
  // the window, and the curve's far slower one is not held for those 31 ms.
  if (epoch_start_ == kNever || to_timestamp_tick(feedback.now) != to_timestamp_tick(costed_at_)) {
    costed_window_ = window;
    costed_at_ = feedback.now;
    if (epoch_start_ == kNever) {
      start_epoch(feedback, window);
    }
    cost_ = cost_on_curve(feedback, window);
  }
  cost_ = std::max(std::min(cost_, cost_for_reno(window)), 2U);
  return cost_;
}

void Cubic::start_epoch(const Feedback& feedback, uint32_t window) {
  epoch_start_ = feedback.now;
  reno_credit_ = feedback.delivered;
  reno_window_ = window;
  plateau_ = std::max(window_at_loss_, window);
  time_to_plateau_ = milliseconds(cube_root((plateau_ - window) * kCubedMillisecondsPerSegment));
}

uint32_t Cubic::cost_on_curve(const Feedback& feedback, uint32_t window) const {
  constexpr uint32_t kMostBeforeFirstLoss = 20;
  const Duration past_plateau = feedback.now + feedback.round_trip.minimum() - epoch_start_ - time_to_plateau_;
  const int64_t time = std::min(past_plateau / 1ms, kMaxMilliseconds);
  const int64_t target = plateau_ + time * time * time / kCubedMillisecondsPerSegment;
  const uint32_t cost = target > window ? window / (target - window) : 100 * window;
  return window_at_loss_ == 0 ? std::min(cost, kMostBeforeFirstLoss) : cost;
}

// On short paths Reno would be faster, so its window is tracked and used as a floor.
uint32_t Cubic::cost_for_reno(uint32_t window) {
  const uint32_t step = window * 15 / 8;
  for (; reno_credit_ > step; reno_credit_ -= step) {
    ++reno_window_;
  }
  return reno_window_ > window ? window / (reno_window_ - window) : kNoLimit;
}

uint32_t Cubic::threshold_after(Signal /*signal*/, uint32_t window) {
  epoch_start_ = kNever;
  // A flow that is losing ground aims lower, which makes room for a newcomer sooner.
  window_at_loss_ = window < window_at_loss_ ? window * (kWhole + kKeptAfterLoss) / (2 * kWhole) : window;
  return std::max(window * kKeptAfterLoss / kWhole, kMinThreshold);
}

void Cubic::on_idle(Instant now, Duration idle) {
  if (epoch_start_ != kNever) {
    epoch_start_ = std::min(epoch_start_ + idle, now);
  }
}

}  // namespace simclock::tcp
