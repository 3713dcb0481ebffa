#include "guest/kernel/cpu/quota.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "guest/world.h"

namespace simclock::kernel {
namespace {

// Each core may overrun the budget by this much. On Linux it is up to a tick.
constexpr Duration kShortestWaitForQuota = 20us;

}  // namespace

CpuQuota::CpuQuota(Kernel& kernel, RestingThreads& resting)
    : Timer(kernel.timers(), TimeBase::kTrue), kernel_(kernel), resting_(resting) {
  // As on Linux, each has its own phase. Otherwise all replicas would stall together.
  Random random(guest::world().scenario().seed, "quota " + kernel.spec().name);
  period_ends_ = kStart + Duration{random.below(kernel.spec().cpu.period.count())};
  follow(kernel.spec().cpu.quota_thousandths);
}

void CpuQuota::follow(uint32_t thousandths) {
  const Duration budget = kernel_.spec().cpu.budget_for(thousandths);
  if (std::exchange(kernel_.scheduler().throttling.budget, budget) == budget) {
    return;
  }
  take_used();
  left_ = budget;
  sleeps_ = false;
  set_throttled(false);
  set(budget > 0ns ? kernel_.now() : kNever);
}

Duration CpuQuota::take_used() {
  Scheduler& scheduler = kernel_.scheduler();
  scheduler.settle(kernel_.now());
  Duration used{};
  for (const Core& core : scheduler.cores()) {
    used += core.used.total();
  }
  return used - std::exchange(counted_, used);
}

void CpuQuota::on_expiry() {
  Scheduler& scheduler = kernel_.scheduler();
  Throttling& throttling = scheduler.throttling;
  const Instant now = kernel_.now();
  left_ -= take_used();
  if (now >= period_ends_) {
    const Duration period = kernel_.spec().cpu.period;
    const int64_t periods = (now - period_ends_) / period + 1;
    period_ends_ += periods * period;
    left_ = periods > 1 ? throttling.budget : std::min(left_, 0ns) + throttling.budget;
    ++throttling.periods;
    throttling.throttled_periods += scheduler.is_throttled() ? 1 : 0;
  }
  set_throttled(left_ <= 0ns);
  if (scheduler.is_throttled()) {
    set(period_ends_);
  } else if (scheduler.runnable_count() + resting_.count() == 0) {
    sleeps_ = true;
  } else {
    set(std::min(period_ends_, now + std::max(left_ / std::ssize(scheduler.cores()), kShortestWaitForQuota)));
  }
}

void CpuQuota::set_throttled(bool throttled) {
  Scheduler& scheduler = kernel_.scheduler();
  if (throttled == scheduler.is_throttled()) {
    return;
  }
  const Instant now = kernel_.now();
  scheduler.throttling.time += throttled ? 0ns : now - throttled_since_;
  throttled_since_ = now;
  scheduler.set_throttled(now, throttled);
  resting_.set_throttled(throttled);
}

}  // namespace simclock::kernel
