#pragma once

#include <algorithm>
#include <cstdint>

#include "guest/machine/pricing/pipeline.h"

namespace simclock::machine {

// Times the rounds of a tight loop within a sample, from one place in it, for as long as they go on.
class LoopTiming {
 public:
  LoopTiming() = default;
  explicit LoopTiming(uint64_t place) : place_(place), since_round_began_(0) {}

  // Before each instruction goes to the pipeline, beginning with the one at the place.
  void see(uint64_t address, const Pipeline& pipeline) {
    if (!goes_on()) {
      return;
    }
    ++since_round_began_;
    if (address == place_) {
      since_round_began_ = 0;
      latest_ = pipeline.totals();
      first_ = rounds_ == 0 ? latest_ : first_;
      warmed_ = rounds_ <= kWarmingRounds ? latest_ : warmed_;
      ++rounds_;
    }
  }
  void end() { since_round_began_ = kLongestRound; }

  [[nodiscard]] uint64_t place() const { return place_; }
  [[nodiscard]] bool goes_on() const { return since_round_began_ < kLongestRound; }
  [[nodiscard]] bool has_just_warmed() const { return rounds_ == kWarmingRounds + 1 && since_round_began_ == 0; }
  // Of the rounds that are complete.
  [[nodiscard]] Pipeline::Totals totals() const { return latest_ - first_; }
  // 0 if there were too few.
  [[nodiscard]] int64_t factor() const {
    const Pipeline::Totals totals = latest_ - warmed_;
    return rounds_ > kFewestRounds
               ? std::max<int64_t>(totals.timed * kNoCorrection / std::max<Work>(totals.priced, rounds_), 1)
               : 0;
  }

 private:
  static constexpr int32_t kLongestRound = 64;
  static constexpr int32_t kWarmingRounds = 6;
  static constexpr int32_t kFewestRounds = 20;

  uint64_t place_ = 0;
  int32_t since_round_began_ = kLongestRound;
  int32_t rounds_ = 0;
  Pipeline::Totals first_;
  Pipeline::Totals warmed_;
  Pipeline::Totals latest_;
};

}  // namespace simclock::machine
