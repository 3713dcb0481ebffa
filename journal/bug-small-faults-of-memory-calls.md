# `mincore`, `madvise`, `mremap` and `fxsave` differed from Linux

**How it showed.** A huge `mincore` aborted the worker. `MADV_DOFORK` cancelled `MADV_WIPEONFORK`. `mremap` over two adjacent
mappings of one file gave `EFAULT`. `fxsave` showed the host's mask for MXCSR.

**Cause.** The whole answer was built first; one field held both kinds of advice; each `mmap` has its own object for the
file; and `fxsave` ran on the real CPU.

**Fix.** The answer is written in pieces; each advice has its flag; `mremap` goes by the inode; and `fxsave` is emulated as
`xsave` is.

**Test.** `tests/conformance/memory/fork_advice_and_joined_mappings.c`.

**Cost.** None measured.
