# A study's `resume` left a completed run with one copy

**Found by** a tester of studies.

**How it showed.** A run had `copies: 1` after `resume`, although its other host was back.

**The cause.** `resume` passed over completed runs.

**The fix.** For each whose summary shows too few, it has a coordinator make the copies in a folder aside, as for an archive, and then collects the run.

**The test.** `test_resume_makes_the_missing_copies_of_a_completed_run`, which then collects from the mended host alone.

**The cost.** While a host stays away, each `resume` waits for it once for each set of hosts.
