#include "guest/machine/observers/timer_work.h"

#include <algorithm>
#include <array>

#include "base/prefetch.h"
#include "guest/machine/machine.h"

namespace simclock::machine {
namespace {

// The program's working set has fewer covered, and more would not stay in a core's own cache.
constexpr size_t kFewestLines = 600, kMostLines = 8000;
constexpr size_t kMostSteps = 400'000;
// Not every timer starts a walk.
constexpr uint32_t kTries = 8;
// A lesson costs as much as several walks.
constexpr uint64_t kGrowthOfTheGap = 4;

std::array<TimerWork, guest::kSlotCount> by_slot;

}  // namespace

TimerWork& TimerWork::of(Slot slot) { return by_slot[slot.number()]; }

Range TimerWork::slot() const { return Slot(this - by_slot.data()).whole(); }

void TimerWork::prepare_for(Instant wakeup) {
  const uint8_t* start = slot().data();
  for (const uint32_t line : lines_) {
    prefetch_lines<1>(start + line * kCacheLine);
  }
  if (wakeup == lesson_begins_) {
    return;
  }
  if (seen_) {
    end_lesson(*seen_);
  }
  if (++wakeups_ >= next_lesson_) {
    seen_.emplace();
    steps_ = 0;
    lesson_begins_ = wakeup;
    last_lesson_ends_ = std::max(last_lesson_ends_, wakeup + kLongestWalk);
  }
}

void TimerWork::end_lesson(const tsl::robin_set<uint32_t, LineHash>& seen) {
  if (seen.size() >= kFewestLines || ++vain_lessons_ == kTries) {
    lines_.assign(seen.size() >= kFewestLines ? seen.begin() : seen.end(), seen.end());
    std::ranges::sort(lines_);
    next_lesson_ = wakeups_ * kGrowthOfTheGap;
    vain_lessons_ = 0;
  }
  seen_.reset();
  lesson_begins_ = kNever;
}

uint32_t TimerWork::surely_wanted() const {
  return seen_ && seen_->size() < kMostLines && steps_ < kMostSteps ? kMostSteps - steps_ : 0;
}

void TimerWork::see_steps(std::span<const Step> steps) {
  const Machine::WorkerScope scope;
  const Range own = slot();
  steps_ += steps.size();
  for (const Step& step : steps) {
    for (const uint64_t address : std::span(step.accessed).first(step.sighting->accesses.size())) {
      if (own.contains(address) && seen_) {
        seen_->insert((address - own.start) / kCacheLine);
      }
    }
  }
}

}  // namespace simclock::machine
