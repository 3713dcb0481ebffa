# Waiters for a priority-inheritance condition were woken, not moved

**How it showed.** Linux's selftest `futex_requeue_pi_signal_restart` never ended. A signal broke off `FUTEX_WAIT_REQUEUE_PI` with
`EINTR`, where Linux waits again.

**Found by:** a tester of guests who ran Linux's selftests, and a second who followed the lead (model-run).

**Cause.** The call was a plain wait, after which the waiter went for the lock itself. A comment said that no program could tell. But the
lock's word had no waiters and no new owner when `FUTEX_CMP_REQUEUE_PI` returned, and a signal after the move used up the wake-up unseen.

**Fix.** The waker moves waiters to the lock's queue, and hands a free lock to the first. A signal restarts the wait before the move, and
ends it with `EAGAIN` after.

**Test.** `conformance.threads.futex_moved_to_a_lock`.

**Failed tries and cost.** None.

**Tries at breaking.** Nine cases were run beside a VM's Linux, and showed [two bugs](bug-futex-lock-died-with-its-holder.md). Two harmless differences
were [mended later](bug-futex-deadlock-was-not-refused.md).
