# Losses that a host reported itself counted against no limit

**How it showed.** A guest that fitted no host went round 24 of them: 229 recoveries in 12 minutes, with nothing saved.

**Cause.** Only broken and silent connections were counted.

**Fix.** The count is kept where a host is removed, whatever the cause. A request to count instructions at a site that is
counted already, which could also repeat without end, counts as a worker's death.

**Test.** `Schedules.AFaultThatEachHostReportsInTurnEndsTheRun`.
