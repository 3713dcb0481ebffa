# Attach gave no backtrace

**Showed as:** the reason of a detached run whose guest had crashed lacked the stack that `run` shows.

**Found by:** a tester of hosts (model-run).

**Cause:** only a coordinator added it, in a folder that no user reads.

**Fix:** whichever command first finds the run ended adds it.

**Test:** `test_attach_gives_the_backtrace_of_a_crash`.

**Failed tries and cost:** none.
