# A large guest could not use its memory

**Showed as.** With `memory: 64GiB`, Java under ZGC took a heap of 556 MB, and ran out of it. `mremap` to 32 GiB, a System V segment of 60 GiB, and shared memory past 64 GiB all failed.

**Found by:** a tester of guests.

**Cause.** `RLIMIT_AS` read as the slot's size, [to keep MariaDB and .NET in the worker](../../decisions/machine/roaming-processes.md), and the JVM divides that limit. Only `mmap` made a process roam, and two limits were constants.

**Fix.** There is no limit, as on Linux. `mremap` and `shmat` roam too, and shared memory may be as large as the guest's.

**Test.** `memory/test_large_guests.py`.

**Failed tries and cost.** When [the limits were first enforced](../records/bug-resource-limits-were-not-enforced.md), that value was kept as mere advice. It was the advice that did the harm.
Programs that reserve terabytes now get a host process, and so take more wall time at each wake-up.
