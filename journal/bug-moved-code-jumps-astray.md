# Code that `mremap` moved jumped astray

**How it showed.** Under `cpu: free` and `measured`, a program mapped a file of code, ran a system call in it, moved it with `mremap` and ran it again. It got `SIGSEGV`, in 0.4.0 too.
`cpu: modelled` was right. No real program is known to do this.

**Found by:** a tester of the fix for [rewritten code](bug-rewritten-code-missed-later-writes.md), beside native Linux (model-run).

**Cause.** A call site is rewritten as a relative jump to a stub, which returns to the old address. The move took our copy of the page along.

**Fix.** A process records which pages are its own only because we rewrote them (`CodeCopies`). Those are dropped before they move, become writable, or their file changes.
A call site is rewritten only in such a page, and only if it lies in one page, so that dropping one never leaves half a jump.

**Tests.** `test_code_that_has_made_calls_runs_after_mremap_has_moved_it`. `test_changing_code.py` draws moves, stores, changes of protection, forks and writes to the file, and compares
with native Linux, and across a restore.

**Failed tries and cost.** None failed. Keeping each site's old bytes was rejected, since the program may store over a part of a jump. A call in a page that the program has written to,
or across the edge of a page, now traps each time. That costs the host time, and changes no result that repeats. About four sites in Debian 12's C library lie at such an edge.
