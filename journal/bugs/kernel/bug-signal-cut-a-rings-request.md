# A signal cut a ring's `MSG_WAITALL` short

**Showed as.** With a handler for `SIGCHLD`, a receive of 10 bytes completed with 5.

**Found by.** A tester of programs, beside a VM.

**Cause.** A request borrows a thread for each attempt, and saw that thread's pending signal as its own.

**Fix.** `Thread::signal_pending` is false during an attempt aside, whichever handler asks.

**Test.** `tests/conformance/uring/true_reports.c`.
