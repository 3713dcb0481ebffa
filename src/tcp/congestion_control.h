#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"
#include "tcp/round_trip.h"
#include "tcp/sequence.h"

namespace simclock::tcp {

inline constexpr uint64_t kLargestBatchBytes = 65200;

enum class Signal : uint8_t { kLoss, kMark };

// What an acknowledgement tells a congestion control algorithm. Windows and counts are in segments.
struct Feedback {
  Instant now;
  Range outstanding;
  uint32_t delivered;
  bool marked;
  Duration sample;  // Zero if it gave none.
  uint64_t pace;    // Flight::pace(), as it was before.
  const RoundTrip& round_trip;
  bool is_paced = false;
};

// The parts in which algorithms differ. This base class is Reno.
class CongestionControl {
 public:
  static constexpr uint32_t kMinThreshold = 2;

  virtual ~CongestionControl() = default;

  virtual void on_feedback(const Feedback& /*feedback*/) {}
  virtual bool ends_slow_start(const Feedback& /*feedback*/, uint32_t /*window*/) { return false; }
  // After slow start: how many segments must be delivered for the window to grow by one.
  virtual uint32_t cost_of_growth(const Feedback& /*feedback*/, uint32_t window) { return window; }
  virtual uint32_t threshold_after(Signal /*signal*/, uint32_t window) { return std::max(window / 2, kMinThreshold); }
  virtual void on_timeout() {}
  virtual void on_idle(Instant /*now*/, Duration /*idle*/) {}
};

}  // namespace simclock::tcp
