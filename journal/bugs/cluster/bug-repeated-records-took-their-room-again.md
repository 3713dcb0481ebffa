# Repeated records took their room again

**Found by:** a tester of room.

**Showed as:** a run whose records took over half of a disk failed with `does not fit` after a `resume` or a fault.

**Cause:** all that followed the checkpoint was logged again.

**Fix:** [such repeats are abridged](../../decisions/records/abridged-repeats.md) where room is scarce.

**Test:** `test_records_that_are_repeated_take_no_further_room`, and `AnAbridgedRepeat` in `tests/unit/records`.

**Cost:** abridged segments have version 13, which earlier releases refuse, and cannot stand in for an earlier log that is lost.

This is probably also why six hosts that were 55% full of logs once failed after a loss, under heavy load. With the loss placed before any checkpoint, 0.17.0 failed in just that way.
`test_a_lost_hosts_records_are_not_logged_again_on_full_disks` has that fault.
