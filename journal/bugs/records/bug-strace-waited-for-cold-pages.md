# `--strace` made a guest wait for pages that only the trace had read

**How it showed.** A call that failed before it read its path, which lay in a cold mapped page, took longer under `--strace`.

**Found by:** a review of [the fix for stores](../kernel/bug-stores-took-no-room-and-outran-the-disk.md) (model-run).

**Cause.** A thread waits for all the pages that the kernel has borrowed during its call, and showing the arguments borrowed some.

**Fix.** Only what the call itself borrows is noted.

**Test.** `test_cold_mappings.py`: `test_looking_at_pages_that_are_not_ready_changes_nothing`.

**Failed tries and cost.** None.

**Tries at breaking:** none broke it. Traced, PostgreSQL, etcd, ZooKeeper, Java and a program that copies between cold mappings kept their digests.
