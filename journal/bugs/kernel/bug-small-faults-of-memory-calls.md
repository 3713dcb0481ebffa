# `mincore`, `madvise`, `mremap` and `fxsave` differed from Linux

**How it showed.** A huge `mincore` aborted the worker. `MADV_DOFORK` cancelled `MADV_WIPEONFORK`. `mremap` over two adjacent
mappings of one file gave `EFAULT`. `fxsave` showed the host's mask for MXCSR.

**Cause.** The whole answer was built first; one field held both kinds of advice; each `mmap` has its own object for the
file; and `fxsave` ran on the real CPU.

**Fix.** The answer is written in pieces; each advice has its flag; `mremap` goes by the inode; and `fxsave` is emulated as
`xsave` is.

**Test.** `tests/conformance/memory/fork_advice_and_joined_mappings.c`.

**Cost.** None measured.

**Tries at breaking:** by a tester, model-run. All 64 orders of three pieces of advice on forks, before and after `mremap`, gave the native answers.
So did `mremap` over ten pairs of mappings, and `mincore` of 64 GiB, also into a buffer with a closed page. A length of -1 gives `EINVAL` for Linux's
`ENOMEM`: see [locking](../network/bug-locking-refuses-too-little.md). `fxsave` was not tried.
