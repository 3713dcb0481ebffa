#include "guest/machine/pricing/sample_schedule.h"

#include <algorithm>
#include <utility>

#include "base/hash.h"
#include "guest/machine/pricing/correction.h"

namespace simclock::machine {
namespace {

// That of a tight loop. One of a large program costs five to ten times as much.
constexpr Work kLeastCost = kWorkOfAMillisecond;
constexpr Duration kWaitThatEarnsThat = 50ms;
constexpr Work kMostSaved = 64 * kLeastCost;
// Regular samples take half of what is earned, and the rest is saved for when the work changes. With this much they
// take all, so that a change which no stop shows is seen sooner.
constexpr Work kAmpleSavings = 40 * kLeastCost;
constexpr int32_t kSamplesToWarm = 16;
// A thread mostly waits if its own code has less than this share of the time, in brief spells. Its samples then come
// ever more rarely, since its correction matters little, and each holds up every worker that waits for this one.
constexpr int64_t kShareOfOneThatWaits = 40;
constexpr Work kBriefSpell = kWorkOfAMillisecond / 200;
constexpr Duration kFirstRest = 10ms;
constexpr Duration kLongestRest = 10s;

}  // namespace

SampleSchedule::SampleSchedule(ProgramSampling& program)
    : program_(program), draws_(mix64(program.threads++)), rest_(kFirstRest), is_heir_(program.is_known()) {
  // Threads that end within one gap must have their share of samples too.
  since_regular_ = is_heir_ ? static_cast<Work>(draws_ % (2 * program.sample_cost)) : 0;
}

Work SampleSchedule::saved() const { return kMostSaved - program_.for_samples.spent(); }

void SampleSchedule::note_work(Work passed, uint32_t calls, Instant now) {
  const Duration elapsed = now - std::exchange(last_noted_, now);
  if (passed >= kFirstGap / 2) {
    const uint32_t spells = calls - std::exchange(calls_, calls);
    mostly_waits_ =
        passed < spells * kBriefSpell && kShareOfOneThatWaits * 1ms * passed / kWorkOfAMillisecond < elapsed;
  }
  has_waited_ |= elapsed >= kWaitThatEarnsThat && last_cost_ != 0;
  const int64_t waits = (now - std::exchange(program_.earned_until, now)) / kWaitThatEarnsThat;
  program_.for_samples.earn(passed + std::min(waits, kMostSaved / kLeastCost) * kLeastCost);
  since_regular_ += passed;
}

bool SampleSchedule::take_long_wait() { return std::exchange(has_waited_, false); }

void SampleSchedule::aim(int32_t averaged) {
  is_heir_ &= averaged >= Correction::kSamplesOfANewLevel;
  const Work cost = program_.sample_cost;
  const Work shortest =
      !is_heir_ && saved() >= (averaged <= Correction::kSamplesOfANewLevel ? 3 : 8) * last_cost_ ? 0 : 2 * cost;
  const Work longest = std::max(saved() >= kAmpleSavings ? cost : 2 * cost, kLeastCost * program_.ease());
  // The first also have to warm the models.
  const int32_t doublings = program_.regular_samples < kSamplesToWarm ? averaged / 2 : averaged;
  usual_gap_ = std::min(std::max(kFirstGap << doublings, shortest), longest);
  // Even gaps could meet a loop at the same point each time.
  gap_ = usual_gap_ * 3 / 4 + static_cast<Work>(mix64(draws_) % (usual_gap_ / 2));
}

Work SampleSchedule::until_regular() const { return std::max(gap_ - since_regular_, kLeastCost - saved()); }

// Each leaves some savings for those that matter more.
bool SampleSchedule::affords(Cause cause) const {
  switch (cause) {
    case Cause::kRegular:
    case Cause::kLeftLoop:
      return saved() >= kLeastCost;
    case Cause::kInLoop:
      return saved() >= 4 * kLeastCost;
    case Cause::kGraveDoubt:
      return saved() >= 3 * kLeastCost + last_cost_;
    case Cause::kSlightDoubt:
      return saved() >= 8 * last_cost_;
    case Cause::kNewStretch:
      return saved() >= 4 * kLeastCost + 8 * program_.sample_cost;
    case Cause::kChangeInAMixture:
      break;
  }
  return saved() >= 47 * kLeastCost + program_.sample_cost;
}

void SampleSchedule::begin(Cause cause, Instant now) {
  last_taken_ = now;
  rest_ = std::min(2 * rest_, kLongestRest);
  if (cause == Cause::kRegular) {
    pass_regular();
    ++draws_;
  }
}

void SampleSchedule::pay(Work cost, bool is_of_mixture) {
  last_cost_ = std::max(cost, kLeastCost * (is_of_mixture ? program_.ease() : 1));
  program_.for_samples.spend(last_cost_);
  program_.sample_cost += (last_cost_ - program_.sample_cost) / 4;
}

}  // namespace simclock::machine
