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
    ++seen_;
    if (address == place_) {
      since_round_began_ = 0;
      latest_ = pipeline.totals();
      first_ = rounds_ == 0 ? latest_ : first_;
      if (rounds_ <= kWarmingRounds && seen_ <= kMostWarmingInstructions) {
        warmed_ = latest_;
        warming_rounds_ = rounds_;
      }
      in_rounds_ = seen_;
      ++rounds_;
    }
  }
  void end() { since_round_began_ = kLongestRound; }

  [[nodiscard]] uint64_t place() const { return place_; }
  [[nodiscard]] bool goes_on() const { return since_round_began_ < kLongestRound; }
  // The instructions that it will go on for, at least.
  [[nodiscard]] int32_t patience() const { return kLongestRound - since_round_began_; }
  [[nodiscard]] bool has_just_warmed() const { return rounds_ == kWarmingRounds + 1 && since_round_began_ == 0; }
  // Of the rounds that are complete.
  [[nodiscard]] Pipeline::Totals totals() const { return latest_ - first_; }
  // 0 if there were too few.
  [[nodiscard]] int64_t factor() const {
    const Pipeline::Totals totals = latest_ - warmed_;
    const bool has_enough_long_rounds = in_rounds_ > kFewestInstructions && rounds_ > warming_rounds_ + 2;
    return rounds_ > kFewestRounds || has_enough_long_rounds
               ? std::max<int64_t>(totals.timed * kNoCorrection / std::max<Work>(totals.priced, rounds_), 1)
               : 0;
  }

 private:
  static constexpr int32_t kLongestRound = 256;
  static constexpr int32_t kWarmingRounds = 6;
  static constexpr int32_t kFewestRounds = 20;
  // A sample has room for fewer long rounds than those, so they go by their instructions.
  static constexpr int32_t kMostWarmingInstructions = 384;
  static constexpr int32_t kFewestInstructions = 960;

  uint64_t place_ = 0;
  int32_t since_round_began_ = kLongestRound;
  int32_t rounds_ = 0;
  int32_t warming_rounds_ = 0;
  int32_t seen_ = 0;       // Instructions.
  int32_t in_rounds_ = 0;  // Those in complete rounds.
  Pipeline::Totals first_;
  Pipeline::Totals warmed_;
  Pipeline::Totals latest_;
};

}  // namespace simclock::machine
