# A fault past `duration` was not counted as missed

**Showed as:** a study drew a crash from `2s..8s` in runs of 5 s. The runs with no crash had no warning, and `missed_events` 0. Three events behind one unmet `when` counted as one, and
the undoing of one link fault as four.

**Found by:** a tester of faults, checks and studies (model-run).

**Cause:** the count came from a list of planned state changes, cut off at `duration`, plus the number of open cues. Nothing knew what the scenario's events were.

**Fix:** the scenario keeps each occurrence of an event, and each counts once. The end of a `for` is none. See [event-outcomes.md](../../decisions/scenario/event-outcomes.md).

**Test:** `test_each_event_past_the_end_or_behind_an_unmet_when_counts_once` and `test_the_end_of_a_fault_is_not_missed`.

**Failed tries and cost:** none failed. A run that `--duration` cuts short of its events now warns.
