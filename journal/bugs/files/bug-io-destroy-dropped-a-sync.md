# `io_destroy` dropped a sync in flight

**Showed as.** It returned at once, and the sync never finished.

**Found by.** A tester of programs, beside a VM.

**Cause.** It destroyed the context with its requests, where Linux waits for them.

**Fix.** It waits until the disk has answered them all.

**Test.** `tests/conformance/uring/true_reports.c`.
