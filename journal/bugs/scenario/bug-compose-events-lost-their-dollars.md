# The events of a Compose file lost their dollar signs

**Showed as:** `simclock events` printed `$$PWD` as `$PWD`. Put back, it was expanded on the user's machine.

**Found by:** a tester of the tools (model-run).

**Cause:** the saved scenario is the translated one, and did not say where it came from.

**Fix:** its first comment says so, and `events` then doubles each dollar sign. The file that `shrink` writes is a scenario, and needs none of that.

**Test:** `test_the_printed_events_mean_the_same_in_the_compose_file`.

**Failed tries and cost:** none failed. A folder of 0.9.0 has no such comment, so its events print as before.
