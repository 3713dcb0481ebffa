# A `resume` lost to the coordinator that it had stopped

**Showed as:** with no fault at all, a `resume` beside a live `run` failed with "another coordinator has taken over the run". The run went on.

**Found by:** the storm, in 1 of 12,000 seeds.

**Cause:** the first coordinator heard of broken links before it heard that it was outbid. It called an election of the same number, which its random id won.

**Fix:** a command that finds hosts at work skips an epoch's number.

**Test:** `Coordinators.AResumeIsNotOutbidByTheOneWhoseWorkersItsElectionStops`.

**Failed tries and cost:** if the first gave way to any bid of its own number, both could end, with nobody left to go on.
