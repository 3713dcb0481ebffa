# A run of 150 ms was said to go on from 21.2 s

**Showed as:** `checkpoint_ns`, the advice after an interrupt, and a recovery's times lay past the run's end.

**Found by:** a tester of the network's fixes.

**Cause:** queues drain after the end, and checkpoints are taken meanwhile. Their instants were shown as they were.

**Fix:** each such instant is shown as the run's end.

**Test:** `test_no_time_after_the_end_is_reported`.

**Failed tries and cost:** none.
