# A second `discard` called the run going

**Found by:** a tester of the operator's tools, and one of saved history.

**How it showed.** A host missed the end of a detached run, and its first `discard`. Once it was back, `discard` said that the run was going on, and `stop` found no majority.

**Cause.** The only ledger left was that host's, from the middle of the run.

**Fix.** A ledger's custody counts for nothing if the folder has seen the end, or if half of its voters answer that they have nothing of the run. A host that is at work still refuses.

**Test.** `test_a_host_that_missed_the_stop_and_the_first_try_is_cleared_by_the_second`.

**Cost.** None.
