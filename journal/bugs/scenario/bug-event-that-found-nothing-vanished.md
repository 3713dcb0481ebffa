# An event that found nothing to act on vanished, or was listed as done

**Showed as:** an audit by `exec` never ran on a guest that was off, and the run passed unwarned. A `crash` before the process's start, and a clock step that another had overtaken,
were listed as done. A `corrupt` that matched nothing left a study's `missed_events` at 0.

**Found by:** a tester of faults, checks and studies (model-run).

**Cause:** the summary went through the plan again, with the rules for kills and pauses. It dropped what those ruled out, and knew nothing of processes, clocks or files.

**Fix:** each guest notes the outcome of each event, and the list, the warnings and the count come from the notes. See [event-outcomes.md](../../decisions/scenario/event-outcomes.md).

**Test:** `test_each_reported_outcome_is_what_the_guests_saw`, and `tests/e2e/events/test_missed_events.py`.

**Failed tries and cost:** see that entry.
