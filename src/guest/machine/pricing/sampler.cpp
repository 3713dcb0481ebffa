#include "guest/machine/pricing/sampler.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "base/hash.h"
#include "guest/machine/layout.h"
#include "guest/machine/pricing/correction.h"
#include "guest/machine/pricing/pipeline.h"
#include "guest/machine/translation/observer.h"

namespace simclock::machine {
namespace {

// The first of them only show the models what the program has at hand.
constexpr int32_t kInstructionsInASample = 1536;
constexpr int32_t kWarmingInstructions = 512;
// A sample takes 0.15 ms of real time, and has to be earned with about 1 ms of work, or by waiting. The usual gap is
// twice that, and the rest is saved for when the work changes.
constexpr Work kCostOfASample = 32'000'000;
constexpr Duration kWaitThatEarnsASample = 50ms;
constexpr Work kLongestGap = 2 * kCostOfASample;
constexpr Work kMostSaved = 48 * kCostOfASample;
constexpr int64_t kRatioOfASpell = 3;
// With this much, all that is earned is spent, so that a change which no stop shows is seen sooner.
constexpr Work kAmpleSavings = 24 * kCostOfASample;
// Extra samples leave some savings for those that matter more.
constexpr Work kSavedForGraveDoubt = 4 * kCostOfASample;
constexpr Work kSavedForSlightDoubt = 8 * kCostOfASample;
constexpr Work kSavedForNewStretch = 12 * kCostOfASample;

// Times the tight loop that a sample begins in, if it does, for as long as that goes on.
struct FirstLoop {
  static constexpr int32_t kLongestRound = 64;
  static constexpr int32_t kFewestRounds = 48;

  void see(uint64_t address, const Pipeline& pipeline) {
    start = start != 0 ? start : address;
    if (++since_start <= kLongestRound && address == start) {
      since_start = 0;
      ++rounds;
      totals = pipeline.totals();
    }
  }
  // 0 if there was none.
  [[nodiscard]] int64_t factor() const {
    return rounds >= kFewestRounds ? totals.timed * kNoCorrection / std::max<Work>(totals.priced, rounds) : 0;
  }

  uint64_t start = 0;
  int32_t since_start = 0;
  int32_t rounds = 0;
  Pipeline::Totals totals;
};

}  // namespace

struct Sampler::Samples final : InstructionObserver {
  Samples(const MissPrices& prices, Range vdso) : pipeline(prices), vdso(vdso) {}

  [[nodiscard]] bool wants_more() const override { return left > 0; }

  void see(const SeenInstruction& sighting, const Registers& registers) override {
    // A clock read that meets the horizon is run twice.
    if (left == 0 || vdso.contains(registers.rip)) {
      return;
    }
    first_loop.see(registers.rip, pipeline);
    boost::container::static_vector<Pipeline::Access, 2> accesses;
    for (const SeenInstruction::Access& access : sighting.accesses) {
      accesses.push_back({access.place.address(registers), access.stores});
    }
    pipeline.add(registers.rip, sighting.operation, {accesses.data(), accesses.size()});
    if (--left == kInstructionsInASample - kWarmingInstructions) {
      warmed = pipeline.totals();
    }
  }

  Correction::Doubt finish() {
    const Pipeline::Totals totals = pipeline.totals();
    const Work priced = std::max<Work>(totals.priced - warmed.priced, kInstructionsInASample - kWarmingInstructions);
    sample.factor = std::max<int64_t>((totals.timed - warmed.timed) * kNoCorrection / priced, kNoCorrection / 4);
    return correction.add(sample);
  }

  Pipeline pipeline;
  Range vdso;
  int32_t left = 0;  // Instructions of the sample that is being taken.
  Correction::Sample sample;
  Pipeline::Totals warmed;
  Correction correction;
  FirstLoop first_loop;
  bool has_left_loop = false;  // That is why the sample is being taken.
  Instant last_attended;
  Work saved = kMostSaved;
  Work since_regular = 0;
  uint64_t regular_count = 0;
  Work gap = kFirstGap;  // What `until_next_` was last set to.
};

Sampler::Sampler() = default;
Sampler::~Sampler() = default;

void Sampler::undo_drop() {
  samples_->correction.undo_drop();
  factor_ = samples_->correction.factor();
  is_on_trial_ = false;
}

void Sampler::attend(const MissPrices& prices, const Slot& slot, Instant now, Change change) {
  if (!samples_) {
    samples_ = std::make_unique<Samples>(prices, slot.vdso());
  }
  Samples& samples = *samples_;
  if (samples.wants_more()) {
    return;
  }
  const Work passed = samples.gap - until_next_;
  const int64_t earned_by_waiting = (now - std::exchange(samples.last_attended, now)) / kWaitThatEarnsASample;
  samples.saved = std::min(samples.saved + passed + earned_by_waiting * kCostOfASample, kMostSaved);
  samples.since_regular += passed;
  if (earned_by_waiting > 0 && is_in_long_stretch_) {
    samples.correction.forget_spikes();
  }
  const bool has_sampled = std::exchange(observer_, nullptr) != nullptr;
  // A stop outside a long loop stands for all the work since the stop before. That makes up for the short spells in
  // which no stop falls.
  if (const int64_t ratio = samples.first_loop.factor() / factor_;
      has_sampled && samples.has_left_loop && ratio > kRatioOfASpell) {
    arrears_ += kBetweenStops * (ratio - 1);
  }
  samples.sample.is_of_long_stretch &= is_in_long_stretch_;
  const Correction::Doubt doubt = has_sampled ? samples.finish() : Correction::Doubt::kNone;
  factor_ = samples.correction.factor();
  is_on_trial_ = samples.correction.is_on_trial();
  // While there are few samples, they come more often. Even gaps could meet a loop at the same point each time.
  const Work usual_gap =
      std::min(kFirstGap << samples.correction.count(), samples.saved >= kAmpleSavings ? kCostOfASample : kLongestGap);
  const auto scatter = static_cast<Work>(mix64(samples.regular_count) % (usual_gap / 2));
  const Work until_regular = usual_gap * 3 / 4 + scatter - samples.since_regular;
  const bool is_regular = !has_sampled && until_regular <= 0;
  const Work needed = is_regular || (change == Change::kLeftLoop && !has_sampled) ? kCostOfASample
                      : (change != Change::kNone && !has_sampled) || doubt == Correction::Doubt::kGrave
                          ? kSavedForGraveDoubt
                      : has_sampled ? kSavedForSlightDoubt
                                    : kSavedForNewStretch;
  if ((!has_sampled || doubt != Correction::Doubt::kNone) && samples.saved >= needed) {
    samples.saved -= kCostOfASample;
    samples.since_regular = is_regular ? 0 : samples.since_regular;
    samples.regular_count += is_regular ? 1 : 0;
    samples.sample = {
        .is_regular = is_regular, .follows_at_once = has_sampled, .is_of_long_stretch = is_in_long_stretch_};
    samples.first_loop = {};
    samples.has_left_loop = change == Change::kLeftLoop && !has_sampled;
    samples.left = kInstructionsInASample;
    samples.pipeline.begin_run();
    observer_ = &samples;
  }
  until_next_ = samples.gap = observer_ != nullptr ? 0 : std::max(until_regular, kCostOfASample - samples.saved);
}

}  // namespace simclock::machine
