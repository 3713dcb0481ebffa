# A futex that was unmapped during a wait aborted the worker

**How it showed.** The wait failed with `EFAULT` where Linux times out, and the thread's next wait tripped an assertion.

**Cause.** Every attempt looked the word up again, and an attempt that failed there left the thread on the futex's
queue.

**Fix.** A queued thread no longer needs its word, for all four waiting commands. The end of any call also takes its
thread off the queue.

**Test.** `conformance.threads.futex_unmapped`.

**Failed tries and cost.** The first patch covered only `FUTEX_WAIT` and its bitset form, and left the two
priority-inheritance waits. No cost.

**Tries at breaking it.** Shared, private and PI waits had their page unmapped, truncated or protected, and ended by a
timeout or a signal. All 12 matched a VM guest.
