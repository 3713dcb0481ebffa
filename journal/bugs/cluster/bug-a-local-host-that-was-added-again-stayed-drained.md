# A local host that was added again stayed drained

**Showed as:** with `--hosts 3`, a drain and an add of one host cost a recovery, and `resume` then left that host out.

**Found by:** a tester of hosts, and a tester of recovery (model-run).

**Cause:** a local run sent its list of hosts only while one was drained, so the add was never stored.

**Fix:** the list is part of every ledger.

**Test:** `test_a_local_host_that_is_added_again_counts_after_a_resume`.

**Failed tries and cost:** none.
