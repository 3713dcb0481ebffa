#include "guest/machine/pricing/sampler.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "guest/machine/layout.h"
#include "guest/machine/pricing/pipeline.h"
#include "guest/machine/translation/observer.h"

namespace simclock::machine {
namespace {

// The first of them only show the models what the program has at hand.
constexpr int32_t kInstructionsInASample = 1536;
constexpr int32_t kWarmingInstructions = 512;
// A sample takes 0.15 ms of real time, and has to be earned with about 4 ms of work. The usual gap is twice that, and
// the rest is saved for when the process changes.
constexpr Work kCostOfASample = 128'000'000;
constexpr Work kLongestGap = 2 * kCostOfASample;
constexpr Work kMostSaved = 12 * kCostOfASample;
constexpr int32_t kSamplesInTheAverage = 16;
constexpr int32_t kSamplesOfANewLevel = 3;
constexpr int64_t kSurprisingRatio = 3;

bool are_far_apart(int64_t one, int64_t other) {
  return std::max(one, other) > kSurprisingRatio * std::min(one, other);
}

}  // namespace

struct Sampler::Samples final : InstructionObserver {
  Samples(const MissPrices& prices, Range vdso) : pipeline(prices), vdso(vdso) {}

  [[nodiscard]] bool wants_more() const override { return left > 0; }

  void see(const SeenInstruction& sighting, const Registers& registers) override {
    // A clock read that meets the horizon is run twice.
    if (left == 0 || vdso.contains(registers.rip)) {
      return;
    }
    boost::container::static_vector<Pipeline::Access, 2> accesses;
    for (const SeenInstruction::Access& access : sighting.accesses) {
      accesses.push_back({access.place.address(registers), access.stores});
    }
    pipeline.add(registers.rip, sighting.operation, {accesses.data(), accesses.size()});
    if (--left == kInstructionsInASample - kWarmingInstructions) {
      warmed = pipeline.totals();
    }
  }

  // Two samples in a row that agree with each other and not with the past mean that the past no longer counts.
  int32_t next_factor(int32_t factor) {
    const Pipeline::Totals totals = pipeline.totals();
    const Work priced = std::max<Work>(totals.priced - warmed.priced, kInstructionsInASample - kWarmingInstructions);
    const int64_t sampled =
        std::max<int64_t>((totals.timed - warmed.timed) * kNoCorrection / priced, kNoCorrection / 4);
    if (surprise != 0 && !are_far_apart(sampled, surprise)) {
      count = 1;
      return static_cast<int32_t>((sampled + std::exchange(surprise, 0)) / 2);
    }
    surprise = are_far_apart(sampled, factor) ? sampled : 0;
    // The others are taken where something stands out, so they would tilt the average.
    if (!is_regular) {
      return factor;
    }
    if (const int64_t level = new_level(sampled, factor); level != 0) {
      count = kSamplesOfANewLevel;
      return static_cast<int32_t>(level);
    }
    count = std::min(count + 1, kSamplesInTheAverage);
    return static_cast<int32_t>(factor + (sampled - factor) / (count + 1));
  }

  // A smaller change shows as several regular samples that lie close together, and all to one side. 0 if there is none.
  int64_t new_level(int64_t sampled, int64_t factor) {
    std::shift_left(latest.begin(), latest.end(), 1);
    latest.back() = sampled;
    const auto [least, most] = std::ranges::minmax(latest);
    const auto is_well_above = [](int64_t one, int64_t other) { return 4 * one > 5 * other; };
    const bool has_moved = !is_well_above(most, least) && (is_well_above(least, factor) || is_well_above(factor, most));
    return has_moved ? (least + most) / 2 : 0;
  }

  Pipeline pipeline;
  Range vdso;
  int32_t left = 0;  // Instructions of the sample that is being taken.
  bool is_regular = false;
  Pipeline::Totals warmed;
  int32_t count = 0;     // Of those that the factor is an average of.
  int64_t surprise = 0;  // The last sample, if it was far from the factor.
  std::array<int64_t, kSamplesOfANewLevel> latest{};
  Work saved = kMostSaved;
  Work since_regular = 0;
  Work gap = kFirstGap;  // What `until_next_` was last set to.
};

Sampler::Sampler() = default;
Sampler::~Sampler() = default;

void Sampler::attend(const MissPrices& prices, const Slot& slot) {
  if (!samples_) {
    samples_ = std::make_unique<Samples>(prices, slot.vdso());
  }
  Samples& samples = *samples_;
  if (samples.wants_more()) {
    return;
  }
  const Work passed = samples.gap - until_next_;
  samples.saved = std::min(samples.saved + passed, kMostSaved);
  samples.since_regular += passed;
  const bool has_sampled = std::exchange(observer_, nullptr) != nullptr;
  if (has_sampled) {
    factor_ = samples.next_factor(factor_);
  }
  // While there are few samples, they come more often.
  const Work until_regular = std::min(kFirstGap << samples.count, kLongestGap) - samples.since_regular;
  samples.is_regular = !has_sampled && until_regular <= 0;
  // Extra ones leave enough for the next regular one.
  const Work needed = samples.is_regular ? kCostOfASample : 2 * kCostOfASample;
  if ((!has_sampled || samples.surprise != 0) && samples.saved >= needed) {
    samples.saved -= kCostOfASample;
    samples.since_regular = samples.is_regular ? 0 : samples.since_regular;
    samples.left = kInstructionsInASample;
    samples.pipeline.begin_run();
    observer_ = &samples;
  }
  until_next_ = samples.gap = observer_ != nullptr ? 0 : std::max(until_regular, kCostOfASample - samples.saved);
}

}  // namespace simclock::machine
