#pragma once

#include <algorithm>
#include <cstddef>

#include "base/time.h"

namespace simclock::report {

// Cuts a run into at most kMostBins bins of a round width.
class TimeAxis {
 public:
  static constexpr size_t kMostBins = 300;

  TimeAxis(Instant end, Duration least_width) : end_(end), width_(least_width) {
    for (int step = 0; width_ * kMostBins < end - kStart; ++step) {
      width_ = step % 3 == 1 ? width_ * 5 / 2 : width_ * 2;
    }
  }

  [[nodiscard]] Duration width() const { return width_; }
  [[nodiscard]] size_t size() const { return std::max<size_t>((end_ - kStart + width_ - 1ns) / width_, 1); }
  [[nodiscard]] size_t bin_of(Instant at) const { return std::min<size_t>((at - kStart) / width_, size() - 1); }
  [[nodiscard]] Instant start_of(size_t bin) const { return kStart + width_ * bin; }

 private:
  Instant end_;
  Duration width_;
};

using simclock::in_seconds;
inline double in_seconds(Instant at) { return in_seconds(at - kStart); }

}  // namespace simclock::report
