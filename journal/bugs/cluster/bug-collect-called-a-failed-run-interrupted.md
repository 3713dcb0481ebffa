# `collect` called a detached run that had failed "interrupted"

**Showed as:** no cause in the summary, where `attach` gave it.

**Found by:** a tester of the cluster (model-run).

**Cause:** it did not read the last coordinator's word in the ledger.

**Fix:** it does.

**Test:** `Takeovers.EndOnceTooManyHaveKilledTheirAgents`.

**Failed tries and cost:** none.
