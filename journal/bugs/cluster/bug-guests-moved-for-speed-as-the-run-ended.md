# Guests were moved for speed as their run ended

**Showed as.** On a crowded machine, a run of 4 s left a slow host at 3.94 s. It paid for a checkpoint and a restore that
could gain nothing, and `hosts.json` gave no guests to a host that had run half of them throughout. The digest was right.

**Found by:** `test_resume_takes_its_spares_from_its_own_cluster_file`, under load.

**Cause.** The balancer moved once an imbalance had cost as much as a move, however little of the run was left.

**Fix.** The gain over the rest of the run must pay for the move too.

**Test.** `BalancerTest.StaysIfTheRunEndsBeforeAMoveWouldPay`.

**Failed tries and cost.** The new rules for spares and for filling disks were suspected, wrongly: 0.9.0 makes the same
move if a host is paused most of the time. With a host paused for 100 ms in every 120, the guests now stay. At 100 ms in
every 110 or worse the move pays and is still made, which the test of spares does not allow for.
