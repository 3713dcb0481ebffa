# `fault_seed` did not move the jitter that an event sets

**Showed as:** `--vary fault_seed` gave the same run each time if the only fault was a `jitter` or a `disk.spread`.

**Found by:** our own list of what 0.10.0 left undone.

**Cause:** only chances were drawn from it, and not delays.

**Fix:** any such setting that an event has changed is drawn from `fault_seed`. A link's steady loss and jitter stay with `seed`: the manual has
always named them there, and says that `fault_seed` decides only faults. Runs that differ in it can then share all that comes before the first event.

**Test:** `test_fault_seed_moves_the_delays_that_an_event_sets`.

**Failed tries and cost:** such runs have new digests if `fault_seed` is not `seed`. `trace --format hops` follows the old rule for 0.10.0's records.
