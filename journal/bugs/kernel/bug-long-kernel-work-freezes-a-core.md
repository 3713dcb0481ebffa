# Work on much memory froze every other thread of its core

**How it showed.** A heartbeat of 1 ms stalled for 203 ms while another thread filled 512 MiB. Freeing, `MAP_POPULATE`, large
reads and writes, and exits did the same.

**Cause.** All of the kernel's charges were work that nothing can preempt.

**Fix.** A thread owes the price of first touches, as it owes for its own code, so it can lose its core meanwhile. Of any
other step's charges, all past 500 µs is owed too. A process gives its pages back in a step before its exit, while it still
has a thread to owe for them.

**Test.** `tests/conformance/time/long_kernel_work_is_preempted.c`.

**Cost.** A thread that a long call wakes, or the child of a large fork, may start after the first 500 µs of that call. A
call that blocks pays the rest when it wakes.

**Tries at breaking it.** A process of 128 MiB with three threads was sent `SIGSTOP`, `SIGKILL` and `SIGTERM` while it gave its pages back, and had another thread
exit or exec meanwhile, on 1, 2 and 4 cores. Its status stayed its own, it paid once, and every run was the same across restores. A kill during `vfork` ended it too.
