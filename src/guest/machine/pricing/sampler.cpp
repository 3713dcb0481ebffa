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
constexpr Work kMostSaved = 16 * kCostOfASample;
constexpr Work kLongestAverage = 16 * kLongestGap;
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
      averaged = kLongestGap / 4;
      return static_cast<int32_t>((sampled + std::exchange(surprise, 0)) / 2);
    }
    surprise = are_far_apart(sampled, factor) ? sampled : 0;
    // The others are taken where something stands out, so they would tilt the average.
    if (!is_regular) {
      return factor;
    }
    if (const int64_t level = new_level(sampled, factor); level != 0) {
      averaged = std::min(averaged, kSamplesOfANewLevel * stood_for);
      return static_cast<int32_t>(level);
    }
    averaged = std::min(averaged + stood_for, kLongestAverage);
    return static_cast<int32_t>(factor + (sampled - factor) * stood_for / averaged);
  }

  // A smaller change shows as several regular samples that lie close together, and all to one side. The closer
  // they lie, the smaller it may be. 0 if there is none.
  int64_t new_level(int64_t sampled, int64_t factor) {
    std::shift_left(latest.begin(), latest.end(), 1);
    latest.back() = sampled;
    const auto [least, most] = std::ranges::minmax(latest);
    const auto has_moved = [&, least = least, most = most](int64_t parts) {
      const auto is_above = [&](int64_t one, int64_t other) { return one > other + other / parts; };
      return !is_above(most, least) && (is_above(least, factor) || is_above(factor, most));
    };
    return has_moved(4) || has_moved(32) ? (least + most) / 2 : 0;
  }

  Pipeline pipeline;
  Repetition repetition;
  Range vdso;
  int32_t left = 0;  // Instructions of the sample that is being taken.
  bool is_regular = false;
  Pipeline::Totals warmed;
  Work stood_for = 0;         // By the latest regular sample.
  Work averaged = kFirstGap;  // What the factor is an average over.
  int64_t surprise = 0;       // The last sample, if it was far from the factor.
  std::array<int64_t, kSamplesOfANewLevel> latest{};
  Work saved = kMostSaved;
  Work since_regular = 0;
  Work gap = kFirstGap;  // What `until_next_` was last set to.
};

Sampler::Sampler() = default;
Sampler::~Sampler() = default;

void Sampler::note_long_stretch(Work price) {
  if (samples_) {
    samples_->repetition.see_stretch(price, priced_);
  }
}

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
  // While the average is young they come more often, since a phase that falls between two is not seen.
  const Work regular_gap = std::clamp(samples.averaged / 2, kFirstGap, kLongestGap);
  const Work until_regular = regular_gap - samples.since_regular;
  samples.is_regular = !has_sampled && until_regular <= 0;
  // Extra ones leave enough for the next regular one.
  const Work needed = samples.is_regular ? kCostOfASample : 2 * kCostOfASample;
  if ((!has_sampled || samples.surprise != 0) && samples.saved >= needed) {
    samples.saved -= kCostOfASample;
    if (samples.is_regular) {
      samples.stood_for = std::min(std::exchange(samples.since_regular, 0), kLongestGap);
      samples.pipeline.set_share_learnt(samples.repetition.share_learnt(priced_));
    }
    samples.left = kInstructionsInASample;
    samples.pipeline.begin_run();
    observer_ = &samples;
  }
  until_next_ = samples.gap = observer_ != nullptr ? 0 : std::max(until_regular, kCostOfASample - samples.saved);
}

}  // namespace simclock::machine
