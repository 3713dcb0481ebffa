# A recovery named hosts twice, and members as lost

**How it showed.** After a split of four hosts, `lost` was `host1, host0, host1, host3`, and host0 was a member with half the guests.

**Found by:** a review of the fix for [even splits](bug-even-split-runs-out-of-cuts.md).

**Cause.** Each epoch of one recovery added those that it left out, though the next could blame the other end of a cut and take them back.

**Fix.** `lost` is the set of those that are still out when the workers start.

**Test.** `RecoveryLogs.NameOnlyThoseThatStayOut`, and the first test of `tests/e2e/test_splits_and_joins.py`.

**Tries at breaking:** its unit test had overwritten `RecoveryLog.ACutCostsTheTimeFromTheClocksStoppingUntilItIsBack`, which is back and passes.
