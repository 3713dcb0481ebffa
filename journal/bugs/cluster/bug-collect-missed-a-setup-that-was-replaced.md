# `collect` found no run while a `resume` began

**Showed as:** it said that no host had the run's data, though four did.

**Found by:** the storm, in 1 of 18,000 seeds.

**Cause:** it asks for the setup by the length that its survey found. While the survey waited for a silent host, a `resume` stored a setup of another length.

**Fix:** if that gives no sound setup, it asks the host for the length again.

**Test:** `Collect.FindsTheSetupThatAResumeHasReplacedSinceItsSurvey`.

**Failed tries and cost:** none.
