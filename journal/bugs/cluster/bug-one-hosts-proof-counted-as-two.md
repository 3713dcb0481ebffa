# `attach` called something saved that only one host could prove

**Showed as:** two hosts were cut off from each other in the middle of a commit, and the run was stopped. `attach` said that 0.1 s was saved, and `collect` without `host1` then gave nothing.

**Found by:** the storm (seed 47180 of 0.11.0).

**Cause:** with every voter answering, these commands call saved what the second newest ledger proves. But the newest was the `stop`'s, which went on from an older ledger than `host1` had, and so proved less.

**Fix:** the ledgers are ranked by the commit that each proves.

**Test:** `Saving.CollectCountsNoProofThatOnlyOneHostGotBeforeTheOtherWasStopped`.

**Failed tries and cost:** none.
