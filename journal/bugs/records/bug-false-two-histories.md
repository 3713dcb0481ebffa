# A plain partition was reported as disks rolled back

**How it showed.** A host was cut off together with its coordinator, and the run was resumed elsewhere. When the host came
back, a run with `cpu: measured` failed with `two histories`.

**Cause.** A ledger was taken as proof that the one before it had been committed. But the ledger that leaves out a host without
guests is proposed over one that is still waiting for that host.

**Fix.** Each ledger names the last one that was known to be committed. Earlier formats keep the old rule.

**Test.** `Schedules.AHostThatWasCutOffWithItsCoordinatorHoldsNoOtherHistory`.

**Tries at breaking it.** No coordinator reported two histories in the storms of cuts and rivals that tried witnesses, in the
model or on real agents, with or without `cpu: measured`.
