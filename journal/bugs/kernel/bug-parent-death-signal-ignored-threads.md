# `PR_SET_PDEATHSIG` ignored threads

**Showed as.** A child got no signal when the thread that had forked it ended. That hid a well-known failure of servers that spawn from a pool.

**Found by:** a tester of programs.

**Cause.** A child knew only its parent's process.

**Fix.** It knows the thread, and passes to another when that ends. As on Linux, a change of ids now clears the signal.

**Test.** `conformance/process/losing_a_parent.c`, which Linux runs too. It does not change ids, which takes root.

**Failed tries and cost.** None.
