# A full cluster expelled a sound host, or lost its majority

**Found by** a review of the design, a tester of full disks, and CI, which refused a release for it.

**How it showed.** Equal hosts ran out of disk. The run said that it "has lost" a host that answered, was left with one copy, or failed with "no majority" and no `cause`.

**The cause.** The first host to complain had its free room booked as 0, and was then found fuller than its equals. Nothing asked whether the others had a majority or room.

**The fix** and its cost are in [the decision](../../decisions/cluster/judging-room-once.md).

**Tests.** `JudgingRoom.*`, `AShortage.IsHopelessThoughHostsTakeTurnsToMeetIt`, and `test_equal_hosts_that_are_all_too_small_all_stay`.
