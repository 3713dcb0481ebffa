#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "base/hash.h"
#include "guest/machine/pricing/work.h"

namespace simclock::machine {

// A real predictor learns a request by heart if it comes again and again with the same data, even one so long that
// samples never see a part of it twice. But two long stretches between calls have just the same price only if they
// took the same path. Work here is as blocks price it, and counts from the process's start.
class Repetition {
 public:
  static constexpr int32_t kWhole = 256;
  // Samples learn shorter ones by themselves, and those often have one price by chance.
  static constexpr Work kShortestStretch = 100'000;

  void see_stretch(Work price, Work end) {
    const Stretch last = std::exchange(stretches_[mix64(price) % stretches_.size()], {price, end});
    if (last.price == price) {
      learnt_ += price * (kMostLearnt * kWhole / std::max(end - last.end, kMostLearnt)) / kWhole;
    }
  }

  // Of the work since it was last asked, out of kWhole.
  int32_t share_learnt(Work now) {
    const Work passed = std::max<Work>(now - std::exchange(asked_at_, now), 1);
    return static_cast<int32_t>(std::min<Work>(std::exchange(learnt_, 0) * kWhole / passed, kWhole));
  }

 private:
  // About two million instructions.
  static constexpr Work kMostLearnt = 4'000'000;

  struct Stretch {
    Work price = 0;
    Work end = 0;
  };

  std::array<Stretch, 32> stretches_{};
  Work learnt_ = 0;
  Work asked_at_ = 0;
};

}  // namespace simclock::machine
