# `mlock` and `madvise` succeed where Linux refuses (open)

**How it showed.** In a process guest, `mlock` and `MADV_POPULATE_*` succeed past the end of a memfd or of a file on the disk, and `mlock` does on
`PROT_NONE`. `MADV_DONTNEED` wipes a locked page, where Linux gives `EINVAL` and keeps its bytes. Lengths that wrap round give `EINVAL` in `mlock` and
`mincore`, where Linux gives `ENOMEM`, or for `mlock` of -1 bytes does nothing.

**Found by:** a tester of [the fix for `mlock`'s error](bug-mlock-gave-the-error-of-madvise.md), beside a VM's Linux (model-run). It is older than that fix.

**Cause.** Populating fails only where `fill_holes` stops short, and that passes over closed pages and stops only in a mount in memory. No mapping
remembers that it is locked.

**Fix.** None was tried.

**Test.** `test_memory_calls_are_refused_as_on_linux` passes in a VM, and is expected to fail in a process guest. It leaves out memfds and the lengths.
