# Shadow's `exited` was met by a death from a signal

**Showed as:** `expected_final_state: {exited: 143}` passed for a process that `SIGTERM` had killed. Shadow tells the two apart.

**Found by:** a tester of images and layouts (model-run).

**Cause:** the rule of `expect`, that a status also accepts the signal as in a shell, was applied to Shadow's processes too.

**Fix:** it no longer is.

**Test:** `scenarios/test_shadow.py::test_death_by_a_signal_is_no_exit`.

**Failed tries and cost:** none.
