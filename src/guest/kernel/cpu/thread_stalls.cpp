#include "guest/kernel/cpu/thread_stalls.h"

#include <utility>

#include "base/log_uniform.h"

namespace simclock::kernel {

void ThreadStalls::follow(const scenario::ThreadStalls& settings, Instant now) {
  if (std::exchange(settings_, settings) != settings) {
    draw_next(now);
  }
}

Duration ThreadStalls::take(Instant now) {
  draw_next(now);
  return draw(settings_.shortest, settings_.longest);
}

Duration ThreadStalls::draw(Duration least, Duration most) {
  return least + Duration{static_cast<int64_t>(random_.below((most - least).count() + 1))};
}

void ThreadStalls::draw_next(Instant now) {
  is_near_ = false;
  work_left = INT64_MAX;
  look_at_ = settings_.longest > 0ns ? now + draw(settings_.least_period, settings_.most_period) : kNever;
}

// Nothing tells how much a request computes, so each doubling is as likely: up to 100 us, or as often up to 0.3 us. A
// place that is not reached within a period is drawn again.
void ThreadStalls::draw_place(Instant now) {
  constexpr uint32_t kMostSteps = 48, kMostStepsToAStore = 200;
  is_near_ = true;
  look_at_ = now + settings_.most_period;
  const machine::Work most = machine::kWorkOfAMillisecond / (random_.chance(0.5) ? 10 : 3000);
  work_left = static_cast<machine::Work>(draw_log_uniform(random_, 20 * machine::kWorkOfAnInstruction, most));
  steps_left = 1 + random_.below(kMostSteps);
  steps_to_a_store = random_.chance(0.6) ? kMostStepsToAStore : 0;
}

}  // namespace simclock::kernel
