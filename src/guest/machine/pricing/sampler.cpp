#include "guest/machine/pricing/sampler.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>
#include <utility>

#include "base/hash.h"
#include "guest/machine/layout.h"
#include "guest/machine/pricing/correction.h"
#include "guest/machine/pricing/dear_loops.h"
#include "guest/machine/pricing/guest_sampling.h"
#include "guest/machine/pricing/loop_timing.h"
#include "guest/machine/pricing/pipeline.h"
#include "guest/machine/pricing/string_model.h"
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
// With this much, all that is earned is spent, so that a change which no stop shows is seen sooner.
constexpr Work kAmpleSavings = 24 * kCostOfASample;
// Extra samples leave some savings for those that matter more.
constexpr Work kSavedForGraveDoubt = 4 * kCostOfASample;
constexpr Work kSavedForSlightDoubt = 8 * kCostOfASample;
constexpr Work kSavedForNewStretch = 12 * kCostOfASample;
// A sample of waiting tells nothing of the thread's work. But a large factor must not go on to price the wait's loop.
constexpr int32_t kPausesOfAWait = kInstructionsInASample / 8;
constexpr int32_t kMostKeptThroughAWait = 8 * kNoCorrection;
constexpr int64_t kLargestFactor = 1 << 29;
// A thread mostly waits if its own code has less than this share of the time, in brief spells. Its samples then come
// ever more rarely, since its correction matters little, and each holds up every worker that waits for this one.
constexpr int64_t kShareOfOneThatWaits = 40;
constexpr Duration kFirstRest = 10ms;
constexpr Duration kLongestRest = 10s;

}  // namespace

struct Sampler::Samples final : AddressObserver {
  explicit Samples(GuestSampling& guest) : pipeline(guest.prices), guest(guest) {}

  void begin(uint64_t place, bool only_of_loop) {
    is_only_of_loop = only_of_loop;
    first_loop = LoopTiming(place);
    dear_loop = {};
    in_dear_loops = {};
    left = kInstructionsInASample;
    pauses = 0;
    pipeline.begin_run(loops.now());
  }

  [[nodiscard]] uint32_t surely_wanted() const override {
    return is_only_of_loop ? std::min(left, first_loop.patience()) : left;
  }

  void see_steps(std::span<const Step> steps) override {
    for (const Step& step : steps) {
      // A clock read that meets the horizon is run twice.
      if (surely_wanted() > 0 && !guest.vdso.contains(step.address)) {
        see_step(step);
        ++guest.chores.observed_instructions;
      }
    }
  }

  void see_step(const Step& step) {
    const SeenInstruction& sighting = *step.sighting;
    // Most of such a loop's price may be for the lengths of strings, which no factor should multiply.
    if (sighting.reaches_other_memory) {
      first_loop.end();
    }
    first_loop.see(step.address, pipeline);
    // Or the misses of the cold start would hide hundreds of the instructions that are timed.
    if (first_loop.has_just_warmed()) {
      pipeline.drain();
    }
    if (left <= kInstructionsInASample - kWarmingInstructions) {
      follow_dear_loops(step.address);
    }
    boost::container::static_vector<Pipeline::Access, 2> accesses;
    for (const SeenInstruction::Access& access : sighting.accesses) {
      accesses.push_back({step.accessed[accesses.size()], access.stores});
    }
    pipeline.add(step.address, sighting.operation, {accesses.data(), accesses.size()});
    pauses += sighting.is_pause ? 1 : 0;
    if (--left == kInstructionsInASample - kWarmingInstructions) {
      warmed = pipeline.totals();
    }
  }

  // Spot checks charge for them, so the correction must not.
  void follow_dear_loops(uint64_t address) {
    if (!dear_loop.goes_on() && is_dear(address)) {
      in_dear_loops = in_dear_loops + std::exchange(dear_loop, LoopTiming(address)).totals();
    }
    dear_loop.see(address, pipeline);
  }

  [[nodiscard]] bool is_dear(uint64_t place) const { return loops.is_dear(place, correction.factor()); }
  [[nodiscard]] int32_t factor() const {
    return static_cast<int32_t>(std::min(correction.factor() + loops.surcharge(), kLargestFactor));
  }

  void finish_first_loop() {
    loops.note_timing({first_loop.place(), first_loop.factor(), !first_loop.goes_on(), pipeline.is_learning(),
                       pipeline.is_in_doubt()},
                      correction.factor());
  }

  Correction::Doubt finish() {
    if (first_loop.factor() != 0) {
      finish_first_loop();
    }
    const Pipeline::Totals all = pipeline.totals() - warmed;
    const Pipeline::Totals rest = all - in_dear_loops - dear_loop.totals();
    const bool is_of_waiting = pauses >= kPausesOfAWait && correction.factor() < kMostKeptThroughAWait;
    if (is_of_waiting || rest.priced < all.priced / 2 || (first_loop.factor() != 0 && is_dear(first_loop.place()))) {
      return Correction::Doubt::kNone;
    }
    const Work least = (kInstructionsInASample - kWarmingInstructions) / (rest.priced < all.priced ? 2 : 1);
    sample.factor = std::max<int64_t>(rest.timed * kNoCorrection / std::max(rest.priced, least), kNoCorrection / 4);
    return correction.add(sample);
  }

  Pipeline pipeline;
  GuestSampling& guest;
  int32_t left = 0;  // Instructions of the sample that is being taken.
  int32_t pauses = 0;
  bool is_only_of_loop = false;
  Correction::Sample sample;
  Pipeline::Totals warmed;
  Correction correction;
  LoopTiming first_loop;
  LoopTiming dear_loop;
  Pipeline::Totals in_dear_loops;  // Before that one.
  DearLoops loops;
  Work check_gap = 0;  // What `until_check_` was last set to.
  Instant last_attended;
  Instant last_taken;
  Duration rest = kFirstRest;
  bool mostly_waits = false;
  uint32_t calls = 0;  // When that was judged.
  Work saved = kMostSaved;
  Work since_regular = 0;
  uint64_t regular_count = 0;
  Work gap = kFirstGap;  // What `until_next_` was last set to.
};

Sampler::Sampler() = default;
Sampler::~Sampler() = default;

Work Sampler::price_of_streaming(Range source, Range destination) {
  if (!strings_) {
    strings_ = std::make_unique<StringModel>();
  }
  return strings_->price_of(source, destination, guest_->prices);
}

void Sampler::undo_drop() {
  samples_->correction.undo_drop();
  factor_ = samples_->factor();
  is_on_trial_ = false;
}

// A loop with a call in it is no tight loop. Spot checks could not time it, so the sample has to stand for it.
void Sampler::end_loops_in_sample() {
  samples_->first_loop.end();
  samples_->dear_loop.end();
}

void Sampler::check(uint64_t place) {
  Samples& samples = *samples_;
  charge_for_loop_at(place);
  const bool may_time = !samples.mostly_waits || stretch_ >= kBetweenStops;
  if (observer_ == nullptr && may_time && samples.loops.wants_timing(place)) {
    samples.begin(place, true);
    observer_ = &samples;
    is_timing_loop_ = true;
  }
}

void Sampler::charge_for_loop_at(uint64_t place) {
  Samples& samples = *samples_;
  const Work priced = samples.check_gap - until_check_;
  until_check_ = samples.check_gap = samples.loops.check(place, priced, samples.correction.factor());
  factor_ = samples.factor();
}

void Sampler::finish_timing_loop(bool may_go_on) {
  Samples& samples = *samples_;
  if (may_go_on && samples.wants_more()) {
    return;
  }
  observer_ = nullptr;
  is_timing_loop_ = false;
  if (samples.wants_more()) {
    samples.first_loop.end();
  }
  samples.loops.pay_for_timing(kInstructionsInASample - std::exchange(samples.left, 0));
  samples.finish_first_loop();
  // The check that led to this may not yet have known.
  if (samples.is_dear(samples.first_loop.place())) {
    charge_for_loop_at(samples.first_loop.place());
  }
}

void Sampler::attend(uint64_t /*program*/, uint64_t place, Instant now, Change change) {
  if (!samples_) {
    samples_ = std::make_unique<Samples>(*guest_);
    until_check_ = 0;
  }
  Samples& samples = *samples_;
  if (samples.wants_more()) {
    return;
  }
  const bool begins_long_stretch = until_next_ > 0 && change == Change::kNone;
  const Work passed = samples.gap - until_next_;
  if (passed >= kFirstGap / 2) {
    const uint32_t calls = calls_ - std::exchange(samples.calls, calls_);
    samples.mostly_waits = passed < calls * (kBetweenStops / 2) &&
                           kShareOfOneThatWaits * 1ms * passed / kCostOfASample < now - samples.last_attended;
  }
  const int64_t earned_by_waiting = (now - std::exchange(samples.last_attended, now)) / kWaitThatEarnsASample;
  samples.saved = std::min(samples.saved + passed + earned_by_waiting * kCostOfASample, kMostSaved);
  samples.since_regular += passed;
  if (earned_by_waiting > 0 && is_in_long_stretch_) {
    samples.correction.forget_spikes();
  }
  const bool has_sampled = std::exchange(observer_, nullptr) != nullptr;
  samples.sample.is_of_long_stretch &= is_in_long_stretch_;
  const Correction::Doubt doubt = has_sampled ? samples.finish() : Correction::Doubt::kNone;
  factor_ = samples.factor();
  is_on_trial_ = samples.correction.is_on_trial();
  // While there are few samples, they come more often. Even gaps could meet a loop at the same point each time.
  const Work usual_gap =
      std::min(kFirstGap << samples.correction.count(), samples.saved >= kAmpleSavings ? kCostOfASample : kLongestGap);
  const auto scatter = static_cast<Work>(mix64(samples.regular_count) % (usual_gap / 2));
  const Work regular_gap = usual_gap * 3 / 4 + scatter;
  const bool is_in_dear_loop = samples.is_dear(place);
  samples.since_regular = is_in_dear_loop && samples.since_regular >= regular_gap ? 0 : samples.since_regular;
  const Work until_regular = regular_gap - samples.since_regular;
  const bool is_regular = !has_sampled && until_regular <= 0;
  const Work needed = is_regular || (change == Change::kLeftLoop && !has_sampled) ? kCostOfASample
                      : (change != Change::kNone && !has_sampled) || doubt == Correction::Doubt::kGrave
                          ? kSavedForGraveDoubt
                      : has_sampled ? kSavedForSlightDoubt
                                    : kSavedForNewStretch;
  const bool may_sample = !samples.mostly_waits || is_in_long_stretch_ || now - samples.last_taken >= samples.rest;
  if (!may_sample && is_regular) {
    samples.since_regular = 0;
    until_next_ = samples.gap = regular_gap;
    return;
  }
  if ((!has_sampled || doubt != Correction::Doubt::kNone) && samples.saved >= needed && !is_in_dear_loop &&
      may_sample) {
    ++guest_->chores.samples;
    samples.last_taken = now;
    samples.rest = std::min(2 * samples.rest, kLongestRest);
    samples.saved -= kCostOfASample;
    samples.since_regular = is_regular ? 0 : samples.since_regular;
    samples.regular_count += is_regular ? 1 : 0;
    samples.sample = {
        .is_regular = is_regular, .follows_at_once = has_sampled, .is_of_long_stretch = is_in_long_stretch_};
    samples.begin(place, false);
    observer_ = &samples;
  } else if (is_in_dear_loop && begins_long_stretch && samples.saved >= kSavedForNewStretch) {
    // What is known of the loop may be from other data. So what the sample would have cost goes on timing it now.
    samples.saved -= kCostOfASample;
    samples.loops.order_timing(place, kCostOfASample);
  }
  until_next_ = samples.gap = observer_ != nullptr ? 0 : std::max(until_regular, kCostOfASample - samples.saved);
}

}  // namespace simclock::machine
