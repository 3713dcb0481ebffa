# A run failed at a needed host's fifth fault

**Showed as.** It failed with `no majority`, though it had saved more between the faults.

**Found by:** a survey of the known bugs.

**Cause.** The rest before such a host is called again doubles, but the run waited only for the shortest.

**Fix.** It waits for the whole rest, if it has got further since that host's last fault.

**Test.** `Saving.AHostThatIsNeededIsAwaitedHoweverOftenItHasFailedBetweenCommits`.
