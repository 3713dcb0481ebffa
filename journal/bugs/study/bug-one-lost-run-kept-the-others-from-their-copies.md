# One lost run kept the others from their copies

**Found by** a tester of ended runs and studies.

**How it showed.** One run of a study had lost a file on both hosts. No `resume` made the missing copies of the runs after it, or said so.

**The cause.** Any failure marked the run's hosts as hopeless, though that was meant for a silent host.

**The fix.** After a failure the hosts are surveyed, and are given up only if one is silent. The command counts the runs that it has passed over.

**The test.** `test_a_run_that_is_past_mending_keeps_no_other_from_its_copies`.

**The cost.** One more survey after each failure.
