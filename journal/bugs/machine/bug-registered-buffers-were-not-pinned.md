# A ring's registered buffers were kept by address

**Showed as.** A fixed write stored what had since been mapped at the address. A fixed read after `mprotect` gave `EFAULT`.

**Found by.** A tester of programs, beside a VM.

**Cause.** Linux pins the pages. Here only their addresses were kept.

**Fix.** `memory/pinned_pages` follows them. Before `munmap`, `MAP_FIXED`, `mremap`, `brk` or `MADV_DONTNEED` would drop a pinned page, it moves to a
shelter in the same address space, which goes once nothing pins it. Protection is lifted for the length of an attempt. Rings of provided buffers are
followed too.

**Test.** `tests/conformance/uring/pinned_buffers.c`.

**Failed tries and cost.** Copying the pages into the kernel was considered. That would part shared memory from its other mappings, and would need its
own accounting; a shelter is counted and saved like any mapping. A call reaches only its own process's memory, so a request for another process's
private buffer now fails with `EFAULT` and a warning. It used to take the submitter's pages in silence.
