# Faults on forked and shared pages are free

**This is open.** Writes after a fork and first writes to shared memory take 0.03 ms for 256 MiB, where first writes to private
memory take 101 ms.

**Cause.** Faults are counted afterwards, in the host's page tables, and only for private pages that are new. Whether the host has
copied a forked page, or has a shared one, changes when a guest is restored or moves to a host process. So a charge by its tables
would not repeat. It needs a record that checkpoints keep.

**Tries.** None was built.

**Test.** `test_work_on_many_pages_takes_time` in `tests/e2e/test_unpriced_work.py` is an expected failure.
