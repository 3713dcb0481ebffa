# Events of one instant were listed out of order, and drawn clock steps were refused

**Showed as:** with `for: 2s, every: 2s`, the summary had a kill before the start that preceded it. A search over drawn steps of `clock.offset` was
refused for 3 seeds of 12.

**Found by:** a tester of verdicts and events.

**Cause:** one instant's events were sorted by kind. A drawn step was judged as if the user had written it.

**Fix:** the list keeps each guest's own order. A step back is only missed if it or an earlier one was drawn, and `simclock events` writes such steps
with `drawn`, so that they load again.

**Test:** `test_the_events_of_one_instant_are_listed_as_each_guest_met_them` and `test_a_drawn_step_back_of_a_clock_is_missed_and_not_refused`.

**Failed tries and cost:** none.
