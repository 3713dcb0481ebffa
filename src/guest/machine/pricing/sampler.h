#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <utility>

#include "base/time.h"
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

// Finds how far a thread's real cost lies from its blocks' prices, which know nothing of its data. Now and then it
// times a short run of its instructions on a Pipeline. When that is follows from the thread's own execution.
class Sampler {
 public:
  Sampler();
  ~Sampler();

  // Before each burst, but not between the parts of one, since a grant's end may make those. `interrupted_at` is
  // where the thread's last burst used up its budget, or 0 if it ended in a call or read the clock.
  void begin_burst(const MissPrices& prices, const Slot& slot, uint64_t interrupted_at, Instant now) {
    const auto place = static_cast<uint32_t>(interrupted_at);
    const bool stays = std::exchange(last_place_, place) == place && place != 0;
    const bool leaves_loop = !stays && stops_in_place_ >= kStopsOfALongLoop;
    stops_in_place_ = stays ? stops_in_place_ + 1 : 0;
    const Change change = leaves_loop                             ? Change::kLeftLoop
                          : stops_in_place_ == kStopsOfATightLoop ? Change::kInLoop
                                                                  : Change::kNone;
    stretch_ = interrupted_at != 0 ? stretch_ : 0;
    arrears_ = interrupted_at != 0 ? arrears_ : 0;
    if (is_on_trial_ && interrupted_at == 0) [[unlikely]] {
      undo_drop();
    }
    const bool was_long = std::exchange(is_in_long_stretch_, stretch_ >= kLongStretch);
    if (until_next_ <= 0 || change != Change::kNone || (is_in_long_stretch_ && !was_long)) [[unlikely]] {
      attend(prices, slot, now, change);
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
    stretch_ += scaled / kNoCorrection;
  }
  // For each burst that has used up its budget: corrected work to add to it, for spells of misses that went unseen.
  Work take_arrears() {
    const Work instalment = (arrears_ + kInstalments - 1) / kInstalments;
    arrears_ -= instalment;
    return instalment;
  }
  // The price of what would come to that much. A burst ends soon after its sample, whose finding then counts.
  // It also ends where the next is due, or samples would all be of the code that follows calls.
  [[nodiscard]] Work price_within(Work corrected) const {
    if (observer_ != nullptr) {
      return std::min(corrected * kNoCorrection / factor_, kPriceOfASample);
    }
    const bool suspects_loop = stops_in_place_ > 0 && stops_in_place_ < kStopsOfATightLoop;
    return std::min({corrected, until_next_, suspects_loop ? kBetweenStops / 8 : kBetweenStops}) * kNoCorrection /
           factor_;
  }

 private:
  struct Samples;
  enum class Change : uint8_t { kNone, kInLoop, kLeftLoop };

  // A tight loop can cost a hundred times its price, so it is sampled as soon as it shows, and so is what follows it.
  // It shows in where the thread stops, which it does about every 10 us.
  static constexpr Work kBetweenStops = 320'000;
  static constexpr uint32_t kStopsOfATightLoop = 4;
  static constexpr uint32_t kStopsOfALongLoop = 8;
  static constexpr Work kInstalments = 64;
  static constexpr Work kPriceOfASample = 8192;
  // About 0.1 ms. A thread that computes less is not worth the models' memory.
  static constexpr Work kFirstGap = 4'000'000;
  // Computing that goes on for this long with no call is likely to be of one kind, and not of the kind before it.
  static constexpr Work kLongStretch = 1'000'000;

  void undo_drop();
  void attend(const MissPrices& prices, const Slot& slot, Instant now, Change change);

  int32_t factor_ = kNoCorrection;
  int32_t remainder_ = 0;
  uint32_t last_place_ = 0;
  uint32_t stops_in_place_ = 0;
  bool is_in_long_stretch_ = false;
  bool is_on_trial_ = false;
  Work stretch_ = 0;
  Work arrears_ = 0;
  Work until_next_ = kFirstGap;
  InstructionObserver* observer_ = nullptr;
  std::unique_ptr<Samples> samples_;
};

}  // namespace simclock::machine
