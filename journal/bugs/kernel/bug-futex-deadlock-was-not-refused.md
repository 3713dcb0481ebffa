# A deadlock among priority-inheritance locks hung, where Linux refuses it

**How it showed.** Two threads each asked for the other's lock. Both waited, where Linux gives the second `EDEADLK`.

**Found by:** a tester of [the fix for ended holders](bug-futex-lock-died-with-its-holder.md), beside a VM's Linux (model-run).

**Cause.** Only a thread's own locks were looked at.

**Fix.** A wait or a move follows the chain of holders first. Two [smaller differences](bug-futex-waiters-were-woken-not-moved.md) went with it: a lone
waiter that is moved to a free lock gets it without `FUTEX_WAITERS`, and a plain wake or requeue of a lock's waiters gives `EINVAL`.

**Test.** `conformance.threads.futex_moved_to_a_lock`, which also runs natively.

**Failed tries and cost.** None.

**Tries at breaking.** A tester (model-run) closed rings of 3 and 12 processes, also after a link had timed out, or been stopped, killed or signalled.
Six threads took four locks in order under timeouts and signals, and met no false `EDEADLK`. All went as on a VM's Linux.
