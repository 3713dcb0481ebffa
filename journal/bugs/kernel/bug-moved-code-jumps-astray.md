# Code that `mremap` moved jumped astray

**How it showed.** Under `cpu: free` and `measured`, a program mapped a file of code, ran a system call in it, moved it with `mremap` and ran it again. It got `SIGSEGV`, in 0.4.0 too.
`cpu: modelled` was right. No real program is known to do this.

**Found by:** a tester of the fix for [rewritten code](../files/bug-rewritten-code-missed-later-writes.md), beside native Linux (model-run).

**Cause.** A call site is rewritten as a relative jump to a stub, which returns to the old address. The move took our copy of the page along.

**Fix.** A process records which pages are its own only because we rewrote them (`CodeCopies`). Those are dropped before they move, become writable, or their file changes.
A call site is rewritten only in such a page, and only if it lies in one page, so that dropping one never leaves half a jump.

**Tests.** `test_code_that_has_made_calls_runs_after_mremap_has_moved_it`. `test_changing_code.py` draws moves, stores, changes of protection, forks and writes to the file, and compares
with native Linux, and across a restore.

**Failed tries and cost.** None failed. Keeping each site's old bytes was rejected, since the program may store over a part of a jump. A call in a page that the program has written to,
or across the edge of a page, now traps each time. That costs the host time, and changes no result that repeats. About four sites in Debian 12's C library lie at such an edge.

**Tries at breaking:** by a tester of the fix, model-run. Java, Node, Go and Python gave right answers under all three CPU models. So did threads that load, run and unload libraries,
one with text relocations, under signals and forks, while libc's code is made writable and back. Under `free` and `modelled`, `rewrite_calls` changed no digest.
Two regressions were found by reading, and mended:

- After `mprotect` of one page, an `xgetbv` across its edge gave the host's value: its stand-in was dropped, and the page was searched alone. A region that may have been cut out is now
  searched with a page of its file on each side. `test_a_telltale_across_the_edge_of_a_page_that_was_given_to_mprotect_hides_the_host`.
- `mremap` of two adjacent mappings of one file kept only the first's record of having been writable. A page of the second was then taken for our copy, and the program's store was lost.
  `test_a_store_to_code_outlasts_a_move_of_two_mappings_as_one`.

Another tester (model-run) could break neither mend. An `xgetbv` at six places about a page's edge hid the host in 360 combinations of pages, protections, offsets and moves, under `free` and `modelled`.
Stores to one or two of three adjacent mappings outlasted 20 kinds of `mremap`, under all three CPU models.
