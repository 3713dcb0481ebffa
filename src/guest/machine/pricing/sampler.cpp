#include "guest/machine/pricing/sampler.h"

#include <algorithm>
#include <utility>

#include "guest/machine/pricing/observation.h"
#include "guest/machine/pricing/sample_schedule.h"
#include "guest/machine/pricing/string_model.h"

namespace simclock::machine {
namespace {

using Cause = SampleSchedule::Cause;
using Doubt = Correction::Doubt;

constexpr int64_t kLargestFactor = 1 << 29;

}  // namespace

struct Sampler::Samples {
  explicit Samples(ProgramSampling& program) : program(program), schedule(program), loops(program) {
    if (program.is_known()) {
      correction.inherit(program.factor);
    }
  }

  Observation* observe(GuestSampling& guest, uint64_t place, bool only_of_loop) {
    if (!observation) {
      observation = std::make_unique<Observation>(guest, program, loops, correction);
    }
    observation->begin(place, only_of_loop);
    return observation.get();
  }

  [[nodiscard]] bool is_dear(uint64_t place) const { return loops.is_dear(place, correction.factor()); }
  [[nodiscard]] int32_t factor() const {
    return static_cast<int32_t>(std::min(correction.factor() + loops.surcharge(), kLargestFactor));
  }

  Doubt finish() {
    if (const DearLoops::Timing timing = observation->timing(); timing.factor != 0) {
      loops.note_timing(timing, correction.factor());
    }
    Doubt doubt = Doubt::kNone;
    if (const std::optional<int64_t> found = observation->factor()) {
      sample.factor = std::min(*found, kLargestFactor);
      doubt = correction.add(sample);
      if (sample.is_regular) {
        program.note_regular(sample.factor);
      }
    }
    schedule.pay(observation->cost(), correction.is_of_mixture() && doubt == Doubt::kNone);
    return doubt;
  }

  // For a thread that has not just been sampled.
  [[nodiscard]] Cause cause_at(Change change) const {
    return schedule.is_due()                                                                 ? Cause::kRegular
           : correction.is_of_mixture() && (correction.is_mean() || change == Change::kNone) ? Cause::kChangeInAMixture
           : change == Change::kLeftLoop                                                     ? Cause::kLeftLoop
           : change != Change::kNone                                                         ? Cause::kInLoop
                                                                                             : Cause::kNewStretch;
  }

  ProgramSampling& program;
  std::unique_ptr<Observation> observation;  // Most short threads never need one.
  Correction::Sample sample;
  Work gap = SampleSchedule::kFirstGap;  // What `until_next_` was last set to.
  Work check_gap = 0;                    // And `until_check_`.
  SampleSchedule schedule;
  Correction correction;
  DearLoops loops;
};

Sampler::Sampler() : until_next_(SampleSchedule::kFirstGap) {}

Sampler::~Sampler() { hand_in_work(); }

Sampler& Sampler::operator=(Sampler&&) noexcept = default;

void Sampler::hand_in_work() {
  if (samples_) {
    samples_->program.for_samples.earn(samples_->gap - until_next_);
  }
}

void Sampler::begin_program(GuestSampling& guest, uint64_t program) {
  hand_in_work();
  *this = {};
  guest_ = &guest;
  program_ = program;
}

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

void Sampler::end_loops_in_sample() { samples_->observation->end_loops(); }

bool Sampler::may_time() const { return !samples_->schedule.mostly_waits() || stretch_ >= kBetweenStops; }

void Sampler::check(uint64_t place) {
  Samples& samples = *samples_;
  charge_for_loop_at(place);
  if (observer_ == nullptr && may_time() && samples.loops.wants_timing(place)) {
    observer_ = samples.observe(*guest_, place, true);
    is_timing_loop_ = true;
  }
}

void Sampler::charge_for_loop_at(uint64_t place) {
  Samples& samples = *samples_;
  const Work priced = samples.check_gap - until_check_;
  until_check_ = samples.check_gap = samples.loops.check(place, priced, samples.correction.factor(), may_time());
  factor_ = samples.factor();
  between_checks_ = static_cast<int32_t>(DearLoops::kBetweenChecks * samples.program.ease());
}

void Sampler::finish_timing_loop(bool may_go_on) {
  Samples& samples = *samples_;
  Observation& observation = *samples.observation;
  if (observation.wants_more()) {
    if (may_go_on) {
      return;
    }
    observation.end_loops();
  }
  observer_ = nullptr;
  is_timing_loop_ = false;
  const DearLoops::Timing timing = observation.timing();
  samples.loops.pay_for(timing, observation.cost(), samples.correction.is_of_mixture());
  samples.loops.note_timing(timing, samples.correction.factor());
  // The check that led to this may not yet have known.
  if (samples.is_dear(timing.place)) {
    charge_for_loop_at(timing.place);
  }
}

void Sampler::attend(uint64_t place, Instant now, Change change) {
  if (!samples_) {
    samples_ = std::make_unique<Samples>(guest_->of_program(program_));
    until_check_ = 0;
  }
  if (change == Change::kSettled && !samples_->correction.is_of_mixture() && until_next_ > 0) {
    return;
  }
  if (observer_ != nullptr && observer_->wants_more()) {
    return;
  }
  Samples& samples = *samples_;
  SampleSchedule& schedule = samples.schedule;
  const bool begins_long_stretch = until_next_ > 0 && change == Change::kNone;
  schedule.note_work(samples.gap - until_next_, calls_, now);
  if (is_in_long_stretch_ && schedule.take_long_wait()) {
    samples.correction.forget_mixture();
  }
  if (change == Change::kSettled) {
    samples.correction.note_steady();
  }
  const bool has_sampled = std::exchange(observer_, nullptr) != nullptr;
  samples.sample.is_of_long_stretch &= is_in_long_stretch_;
  const Doubt doubt = has_sampled ? samples.finish() : Doubt::kNone;
  factor_ = samples.factor();
  is_on_trial_ = samples.correction.is_on_trial();
  schedule.aim(samples.correction.count());

  const bool is_in_dear_loop = samples.is_dear(place);
  const bool may_sample = !is_in_dear_loop && (is_in_long_stretch_ || !schedule.is_resting(now));
  if (!may_sample && schedule.is_due()) {
    schedule.pass_regular();
  }
  const Cause cause = !has_sampled             ? samples.cause_at(change)
                      : doubt == Doubt::kGrave ? Cause::kGraveDoubt
                                               : Cause::kSlightDoubt;
  if (may_sample && (!has_sampled || doubt != Doubt::kNone) && schedule.affords(cause)) {
    ++guest_->chores.samples;
    schedule.begin(cause, now);
    samples.sample = {.stands_for = schedule.usual_gap(),
                      .is_regular = cause == Cause::kRegular,
                      .follows_at_once = has_sampled,
                      .is_of_long_stretch = is_in_long_stretch_};
    observer_ = samples.observe(*guest_, place, false);
  } else if (is_in_dear_loop && begins_long_stretch && schedule.affords(Cause::kNewStretch)) {
    // What is known of the loop may be from other data. So what the sample would have cost goes on timing it now.
    samples.program.for_samples.spend(kWorkOfAMillisecond);
    samples.loops.order_timing(place, kWorkOfAMillisecond);
  }
  until_next_ = samples.gap = observer_ != nullptr ? 0 : schedule.until_regular();
}

}  // namespace simclock::machine
