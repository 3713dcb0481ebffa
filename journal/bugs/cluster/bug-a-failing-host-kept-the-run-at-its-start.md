# While no checkpoint fitted, a host that kept failing kept the run at its start

**How it showed.** Three hosts had too little disk for a checkpoint, and one's agent restarted every 8 s. The clock stood at 30 s for 70 s of wall time, in which 0.5.0 reached 127 s.
No release had this.

**Found by:** a tester of the fix for [a host that was not taken back](bug-a-host-was-not-taken-back-without-a-checkpoint.md) (model-run).

**Cause.** That fix went back to the older checkpoint, here time 0, whenever the host was trusted again, and its next loss went back once more. A host's probation is at most a minute, so no longer run could end.

**Fix.** A run goes back for a host twice, and then not until it is twice as far from that checkpoint. So the work that is repeated is a fixed multiple of the run's.

**Test.** `RoomSchedules.AHostThatFailsWheneverItIsTakenBackDoesNotKeepTheRunAtItsStart`. Its first form passed without the fix, since a modelled run was over within one probation.

**Cost.** While no checkpoint fits, a host that restarts a third time may wait for as long as the run has taken since its checkpoint.

**Tries at breaking:** by a tester of the fix, model-run. On two and on three hosts, the first two restarts were each taken back in 3 s. The third took 170 s in a run that had reached 557 s.

**Second fix.** The wait is now of wall time. It starts at 250 ms, and doubles without limit for as long as the run gets no further with the host. So the run's stretches alone still grow until it
ends, and a return waits over a minute only after eight in a row that were in vain. `RoomSchedules.AHostThatRestartsSeveralTimesInALongRunIsSoonTakenBackEachTime` and
`test_a_host_is_taken_back_again_and_again_while_no_checkpoint_fits` show it.

**Not built: adding a member without a restore.** A host without guests must be able to stop the clock, and workers that began without permits cannot be given a limit later. Its loss, or any trouble in its first copying,
would also have to cost no going back, down to a lone host. Without all that, the limit above would be needed anyway.
It has since been [built](../../decisions/cluster/hosts-that-come-and-go.md), and the wait is gone.
