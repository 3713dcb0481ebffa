# Losses that a host reported itself counted against no limit

**How it showed.** A guest that fitted no host went round 24 of them: 229 recoveries in 12 minutes, with nothing saved.

**Cause.** Only broken and silent connections were counted.

**Fix.** The count is kept where a host is removed, whatever the cause. A request to count instructions at a site that is
counted already, which could also repeat without end, counts as a worker's death.

**Test.** `Schedules.AFaultThatEachHostReportsInTurnEndsTheRun`.

**Tries at breaking:** by a tester of the fix, model-run. On twelve real agents, every disk gave `EIO` for one kind of call. With
writes of logs, or the making of scratch folders, the run ended as `hosts keep failing` after 63 and 64 recoveries, in 18 s. With
votes or checkpoints it ended as `no majority`, in 5 and 20 s. Each time `resume` then gave the right digest. A guest that fits no
host was not tried again, nor the request to count instructions.
