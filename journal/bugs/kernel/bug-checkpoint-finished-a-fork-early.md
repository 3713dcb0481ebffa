# A checkpoint just after a fork could change the result

**How it showed.** A program marked a mapping of a file `MADV_DONTFORK`, forked, and unmapped it. If a checkpoint fell before the child's first step, the run got other times and another digest, with no restore.
In 0.5.0 that took a reading of the child's `/proc/PID/maps`, which still listed the mapping. Once [unmapping had a price](../files/bug-faults-on-mapped-files-were-nearly-free.md), it took nothing more.

**Found by:** a tester of the prices of faults on shared memory and installed files (model-run).

**Cause.** The child kept such regions until its host process first had the turn, which a checkpoint brings forward. It could be their last holder, so the price of unmapping fell on whichever step came next.

**Fix.** The regions leave the child's table in the fork. Only the host's own unmapping waits.

**Test.** `test_fork_omissions.py`.

**Failed tries and cost.** None failed. Stopping the child with a signal did not show it, since the child has had a step by then.

**Tries at breaking:** by a tester of the fix, model-run. Children read, mapped over and forked again past omitted parts of private, shared and executable mappings, beside `MADV_WIPEONFORK`.
Under `modelled` and `free` they did what they do natively, and a host's crash changed no digest.
