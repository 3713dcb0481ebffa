#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

#include "guest/machine/pricing/work.h"

namespace simclock::machine {

class InstructionObserver;
class Slot;

// What the misses of a profile's machine cost.
struct MissPrices {
  Work branch = 0;
  Work last_cache = 0;
  Work memory = 0;
};

// Finds how far a process's real cost lies from its blocks' prices, which know nothing of its data. Now and then it
// times a short run of its instructions on a Pipeline. When that is follows from the process's own execution.
class Sampler {
 public:
  // Prices are multiplied by the factor, and divided by this.
  static constexpr int32_t kNoCorrection = 1024;

  Sampler();
  ~Sampler();

  // Before each burst, but not between the parts of one, since a grant's end may make those. `interrupted_at` is
  // where the thread's last burst used up its budget, or 0 if it ended in a call.
  void begin_burst(const MissPrices& prices, const Slot& slot, uint64_t interrupted_at) {
    const auto place = static_cast<uint32_t>(interrupted_at);
    stops_in_place_ = std::exchange(last_place_, place) == place && place != 0 ? stops_in_place_ + 1 : 0;
    if (until_next_ <= 0 || stops_in_place_ == kStopsOfATightLoop) [[unlikely]] {
      attend(prices, slot);
    }
  }
  // Null unless a sample is being taken.
  [[nodiscard]] InstructionObserver* observer() const { return observer_; }

  // It changes only in `begin_burst`.
  [[nodiscard]] int32_t factor() const { return factor_; }
  // For all work that is run.
  void note_work(Work priced) {
    const Work scaled = priced * factor_ + remainder_;
    remainder_ = static_cast<int32_t>(scaled % kNoCorrection);
    until_next_ -= scaled / kNoCorrection;
  }
  // The price of what would come to that much. A burst ends soon after its sample, whose finding then counts.
  // It also ends where the next is due, or samples would all be of the code that follows calls.
  [[nodiscard]] Work price_within(Work corrected) const {
    return observer_ != nullptr ? std::min(corrected * kNoCorrection / factor_, kPriceOfASample)
                                : std::min(corrected, until_next_) * kNoCorrection / factor_;
  }

 private:
  struct Samples;

  // A tight loop can cost a hundred times its price, so it is sampled as soon as it shows.
  static constexpr uint32_t kStopsOfATightLoop = 2;
  static constexpr Work kPriceOfASample = 8192;
  // About 0.1 ms. A process that computes less is not worth the models' memory.
  static constexpr Work kFirstGap = 4'000'000;

  void attend(const MissPrices& prices, const Slot& slot);

  int32_t factor_ = kNoCorrection;
  int32_t remainder_ = 0;
  uint32_t last_place_ = 0;
  uint32_t stops_in_place_ = 0;
  Work until_next_ = kFirstGap;
  InstructionObserver* observer_ = nullptr;
  std::unique_ptr<Samples> samples_;
};

}  // namespace simclock::machine
