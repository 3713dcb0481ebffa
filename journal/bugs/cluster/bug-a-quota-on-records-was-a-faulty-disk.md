# A quota or a lack of inodes was a faulty disk

**Found by:** a review of the design, and a tester of room.

**Showed as:** records that met a quota left their host out, and the run ended with "no majority" and no `cause`. A run whose disks had all been filled had none either.

**Cause:** only shortages that `statvfs` foresaw counted for logs and copies, and inodes were never looked at. The host's next vote met the same quota.

**Fix:** every refusal goes through one classification, inodes count as room, and each host holds 1 MiB for its votes. See [the decision](../../decisions/cluster/one-account-of-room.md).

**Test:** `test_records_that_exceed_a_quota_are_said_not_to_fit` and the three tests after it in `tests/e2e/cluster/test_room.py`.

**Cost:** 1 MiB and a descriptor on each host, while a run goes on.
