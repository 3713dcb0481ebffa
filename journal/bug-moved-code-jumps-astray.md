# Code that `mremap` moves jumps astray (open)

**How it showed.** Under `cpu: free` and `measured`, a program mapped a file of code, ran a system call in it, moved it with `mremap` and ran it again. It got `SIGSEGV`, in 0.4.0 too.
`cpu: modelled` is right. No real program is known to do this.

**Found by:** a tester of the fix for [rewritten code](bug-rewritten-code-missed-later-writes.md), beside native Linux (model-run).

**Cause (read).** A call site is rewritten as a relative jump to a stub, which returns to the old address. The move takes our copy of the page along.

**Fix.** None was built. To drop our copies before the move would mend most cases, but not a page that the program has written to as well. For that each rewritten site's old bytes would have to be kept.

**Test.** `test_code_that_has_made_calls_runs_after_mremap_has_moved_it`, an expected failure.
