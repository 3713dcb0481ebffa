# Waiters for a priority-inheritance lock hung when its holder ended

**How it showed.** A thread ended with such a lock that was on no robust list, and its waiters waited for ever. Linux hands it on, with `FUTEX_OWNER_DIED`.
And a waiter that `FUTEX_CMP_REQUEUE_PI` moved to another lock than it had named returned 0 without its own, where Linux refuses the move.

**Found by:** a review of [the fix for moves](bug-futex-waiters-were-woken-not-moved.md), beside a VM's Linux (model-run).

**Cause.** A waiter knew neither its lock's holder nor, before the move, its lock.

**Fix.** It keeps both. A holder that ends wakes its waiters, and the first thread to touch the lock hands it on. A move to the wrong lock gives `EINVAL`, and
one to a lock whose holder does not exist `ESRCH`.

**Test.** `conformance.threads.futex_moved_to_a_lock`, which also runs natively.

**Failed tries and cost.** None.

**Tries at breaking.** A tester (model-run) queued three waiters on each of five locks. The holders ended, were killed, or ran `exec` from their first
or another thread, and all went as on a VM's Linux. The digest held on one, two and four hosts, and through a restore with all of them queued.
[A deadlock differed](bug-futex-deadlock-was-not-refused.md).
