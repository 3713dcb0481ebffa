# A skip stopped a run before its `--until`

**Showed as:** a run with `--until` ended as `interrupted` at an earlier checkpoint, with no saved state.

**Found by:** a tester of timekeeping, in 3 of 78 trials on 0.16.0. We first blamed a fault at that instant, but it needs none.

**Cause:** the coordinator stops the run once all clocks show the instant. A worker shows a skip's end, or a promise, before it is there. One that was held up in between then took its checkpoint where it stood.

**Fix:** a host reports less than the instant until the worker's own outlook has reached it.

**Test:** `test_a_skip_past_its_instant_does_not_stop_a_run_early`, which failed every time before.
