# `mlock` and `madvise` succeeded where Linux refuses

**How it showed.** In a process guest, `mlock` and `MADV_POPULATE_*` succeeded past the end of a memfd or of a file on the disk, and `mlock` did on
`PROT_NONE`. `MADV_DONTNEED` wiped a locked page, where Linux gives `EINVAL` and keeps its bytes. Lengths that wrap round gave `EINVAL` in `mlock` and
`mincore`, where Linux gives `ENOMEM`, or for `mlock` of -1 bytes does nothing.

**Found by:** a tester of [the fix for `mlock`'s error](../files/bug-mlock-gave-the-error-of-madvise.md), beside a VM's Linux (model-run). It is older than that fix.

**Cause.** Populating failed only where `fill_holes` stopped short, which passed over closed pages and stopped only in a mount in memory. No mapping
remembered that it was locked.

**Fix.** Populating goes region by region, and stops at the first page that cannot be had. A region has a lock, which `mlock`, `mlockall` and `MAP_LOCKED` set,
`mremap` keeps and a fork drops. `MADV_DONTNEED`, `MADV_FREE`, `MADV_REMOVE`, `MADV_COLD`, `MADV_PAGEOUT` and `MS_INVALIDATE` refuse at it, and `VmLck` shows
it. Lengths are rounded as in Linux's `mm/mlock.c` and `mm/mincore.c`. `MADV_POPULATE_WRITE` makes a shared file's pages dirty.

**Tests.** `test_memory_calls_are_refused_as_on_linux`, and `conformance.memory.locked_pages`, which runs natively too.

**Failed tries and cost.** None failed. A lock splits a line of `/proc/PID/maps`, as on Linux.

The limit, `mlockall` and the cache were [mended later](../kernel/bug-locks-held-nothing.md).

**Tries at breaking:** by a tester of the fix, model-run. Locks of closed pages and past a file's end, and threads under `mlockall`, answered as in a VM. Locking and populating
drawn among stores and syncs changed no byte.
