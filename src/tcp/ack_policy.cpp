#include "tcp/ack_policy.h"

#include <utility>

#include "tcp/timer_wheel.h"

namespace simclock::tcp {
namespace {

constexpr Duration kMinDelay = 40ms;
constexpr Duration kMaxDelay = 200ms;
constexpr uint8_t kPlainDuplicates = 3;
constexpr uint8_t kMostMerged = 44;

}  // namespace

void AckPolicy::on_data(Instant now, uint32_t size, bool is_pushed, uint32_t largest_size, Duration timeout,
                        uint32_t window) {
  is_owed_ = true;
  duplicates_ = 0;
  measure_size(size, is_pushed, largest_size);
  const Duration gap = now - std::exchange(last_data_at_, now);
  if (delay_ == Duration::zero()) {
    allow_quick_acks(kMostQuickAcks, window);
    delay_ = to_microseconds(kMinDelay);
  } else if (gap < delay_) {
    delay_ = to_microseconds(std::min(delay_ / 2 + std::max(gap, kMinDelay / 2), timeout));
  } else if (gap > timeout) {
    allow_quick_acks(kMostQuickAcks, window);  // The peer is likely to be in slow start again.
  }
}

void AckPolicy::measure_size(uint32_t size, bool is_pushed, uint32_t largest_size) {
  const uint32_t previous = std::exchange(previous_size_, size);
  if (size >= full_size_) {
    full_size_ = std::min(size, largest_size);
    pushes_ = std::max<uint8_t>(pushes_, is_pushed ? 1 : 0);
  } else if (size >= kDefaultSegmentSize && size == previous) {
    full_size_ = size;
  } else {
    pushes_ = std::min(pushes_ + 1, 2);
  }
}

void AckPolicy::on_data_beside_holes(bool may_merge) {
  is_owed_ = has_new_duplicate_ = true;
  is_due_ |= !may_merge || merged_ >= kMostMerged;
}

void AckPolicy::on_data_sent(Instant now) { is_dialogue_ |= now - last_data_at_ < delay_; }

void AckPolicy::on_ack_sent() {
  quick_acks_ -= is_owed_ && quick_acks_ != 0 ? 1 : 0;
  waive();
  pushes_ = merged_ = 0;
  deadline_ = kNever;
}

// A peer that uses Nagle's rule may be waiting for this acknowledgement.
void AckPolicy::on_drained() { is_due_ |= is_owed_ && pushes_ > (is_dialogue_ ? 1 : 0); }

void AckPolicy::on_timer(Duration timeout) {
  if (!is_merging()) {
    delay_ = to_microseconds(is_dialogue_ ? kMinDelay : std::min<Duration>(2 * delay_, timeout));
    is_dialogue_ = false;
  }
  is_due_ = true;
  deadline_ = kNever;
}

void AckPolicy::put_off(Instant now) {
  is_owed_ = true;
  deadline_ = now + kMaxDelay;
}

// Enough for slow start to fill half of the window.
void AckPolicy::allow_quick_acks(uint8_t most, uint32_t window) {
  const uint32_t wanted = window / (2U * full_size_);
  quick_acks_ = std::max<uint32_t>(quick_acks_, std::min<uint32_t>(wanted == 0 ? 2 : wanted, most));
}

void AckPolicy::hurry(uint8_t segments, uint32_t window) {
  allow_quick_acks(segments, window);
  is_dialogue_ = false;
  delay_ = to_microseconds(kMinDelay);
}

void AckPolicy::decide(Instant now, Duration round_trip, Duration receivers_round_trip) {
  if (!is_owed_ || is_due_) {
    return;
  }
  if (quick_acks_ != 0 && !is_dialogue_) {
    is_due_ = true;
  } else if (std::exchange(has_new_duplicate_, false)) {
    is_due_ = duplicates_ < kPlainDuplicates;
    ++(is_due_ ? duplicates_ : merged_);
  }
  const Duration delay = is_merging() ? std::min<Duration>(std::min(round_trip, receivers_round_trip) / 20, 1ms) + 100us
                                      : std::clamp(std::min<Duration>(delay_, round_trip), kMinDelay, kMaxDelay);
  is_due_ |= !is_merging() && deadline_ <= now + delay / 4;
  deadline_ = is_due_ ? kNever : std::min(deadline_, is_merging() ? now + delay : on_timer_wheel(now, now + delay));
}

}  // namespace simclock::tcp
