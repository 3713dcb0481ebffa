// SPDX-License-Identifier: GPL-2.0
// The scenario's `clock.drift`. It bends the clock source, so all of Linux's clocks and timers follow, and the board's
// devices keep true time.
#include <linux/time-internal.h>

#include "board.h"

static struct simclock_drift drift;

u64 simclock_reading_at(u64 instant) {
  const s64 billion = NSEC_PER_SEC, span = instant - drift.since;

  if (likely(drift.ppb == 0)) {
    return drift.reading + span;
  }
  return drift.reading + span + span / billion * drift.ppb + span % billion * drift.ppb / billion;
}

u64 simclock_true_span(u64 span) {
  return likely(drift.ppb == 0) ? span : DIV_ROUND_UP(span * NSEC_PER_SEC, NSEC_PER_SEC + drift.ppb);
}

bool simclock_set_drift(u64 now, const struct simclock_drift* wanted) {
  if (likely(memcmp(&drift, wanted, sizeof(drift)) == 0)) {
    return false;
  }
  drift = *wanted;
  time_travel_ring_timer_at(now);
  return true;
}
