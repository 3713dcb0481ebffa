# A key inside a varied key could not vary

**Showed as:** `--vary events=… --vary events.0.for=…` was refused, although each of its runs worked alone.

**Found by:** a tester of verdicts (model-run).

**Cause:** each later value was tried on top of all the first ones, and so undid those inside it.

**Fix:** values are tried in the order that the runs give them.

**Test:** `test_a_key_inside_a_varied_key_may_vary`.

**Failed tries and cost:** none.
