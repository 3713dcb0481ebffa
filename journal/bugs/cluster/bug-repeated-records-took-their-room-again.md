# Repeated records took their room again

**Found by:** a tester of room.

**Showed as:** a run whose records took over half of a disk failed with `does not fit` after a `resume` or a fault.

**Cause:** all that followed the checkpoint was logged again.

**Fix:** [such repeats are abridged](../../decisions/records/abridged-repeats.md) where room is scarce.

**Test:** `test_records_that_are_repeated_take_no_further_room`, and `AnAbridgedRepeat` in `tests/unit/records`.

**Cost:** abridged segments have version 13, which earlier releases refuse, and cannot stand in for an earlier log that is lost.
