# A worker's death was taken for a cut

**Showed as:** after a worker died, a sound host became a witness for 12 host timeouts. `AgentCounts` failed by it in many of the seeds that it does not run.

**Found by:** those tests, when another change shifted their seeds.

**Cause:** a neighbour reported its closed link first. The host's own report then belonged to an epoch that was over, and was dropped.

**Fix:** during the election, such a late report still explains the cut.

**Test:** `Members.NoneBecomesAWitnessBecauseADeadWorkersHostIsTheLastToReport`.

**Failed tries and cost:** a real cut at the same moment takes one more epoch to show.
