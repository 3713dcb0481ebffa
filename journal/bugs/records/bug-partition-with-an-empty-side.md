# A partition with an empty side was misreported both ways

**Showed as:** where `any` drew the leader, `db0 | ` was listed as a partition, and dropped nothing. Where a pick found nobody among three sides, the run said that the event
did nothing, and the other two sides were cut apart.

**Found by:** a tester of faults, checks and studies, and one of the network (model-run).

**Cause:** the warning looked only at whether a pick was empty, and the list at nothing.

**Fix:** both come from the sides as the network has them. With fewer than two that hold a guest, it did nothing and is not listed. With any empty one, it is missed.

**Test:** `test_a_partition_with_an_empty_side_says_what_it_cut`, and the drawn test.

**Failed tries and cost:** cancelling the whole event when a pick is empty was not tried. Each guest that it names would have to wait for the others' picks, which delays its packets' fates
and changes digests. So the rest happens, and the warning says "only in part".
