# `collect --cluster` missed a host that another folder's `resume` had brought

**Found by** a tester of the operator's commands.

**How it showed.** With the run's first cluster file, `collect` counted too few copies, or lacked records.

**The cause.** It took every host that the file left out for one that the user meant to do without.

**The fix.** It also calls the hosts that joined after the run began, if the folder has never heard of them.

**The test.** `Age.CollectCallsTheHostsThatAResumeElsewhereHasBrought`.

**The cost.** A second survey in that case.
