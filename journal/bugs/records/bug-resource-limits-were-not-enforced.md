# Five resource limits were not enforced, and no status told of a core

**Showed as.** After `ulimit -v`, `-d`, `-t` or `-q`, or with `RLIMIT_RTTIME`, nothing ever failed. So a test of a program's way of running out of memory passed without getting there.
A crash was never `CLD_DUMPED`.

**Found by:** a review of the known issues, and a tester of calls.

**Cause.** The limits were only stored.

**Fix.** `mmap`, `mremap`, `brk`, `shmat` and `mprotect` ask `size_limits`, which counts as Linux does. `VmData` is that count, and no longer the resident size. A timer watches a process whose CPU time is limited.
POSIX queues are summed by user. A status has the core flag if the process is dumpable and its limit allows a page. `SIGXCPU` and `SIGXFSZ` leave cores.

`exec` and a growing stack do not look at `RLIMIT_AS`.

**Test.** The conformance programs `memory/limits_on_size` and `process/limits_on_time_and_cores`, which also run on Linux, and `memory/test_further_limits.py`.

**Failed tries and cost.** None failed. Under a limit, each mapping call walks the process's mappings.
