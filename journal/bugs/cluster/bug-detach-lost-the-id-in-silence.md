# Detaching lost the run's id in silence

**Showed as:** `run --detach >/dev/full` exited with 0.

**Found by:** a tester of the operator's tools (model-run).

**Cause:** errors on standard output were ignored for `run`, which otherwise prints only a report.

**Fix:** printing the id is checked, and the error has the id.

**Test:** `test_detaching_fails_if_the_id_cannot_be_printed`.

**Failed tries and cost:** none.
