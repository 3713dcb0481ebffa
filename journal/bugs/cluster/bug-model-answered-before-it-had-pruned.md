# A modelled host said that it had finished pruning when it had not

**How it showed.** Once commits took two ledgers, seed 1133 of `RoomSchedules.RecordsThatNearTheEndOfOneDiskGoElsewhereAndCostNoHost`
lost a host.

**Cause.** The model's. In that seed's trace, the full host's pruning is cut short and leaves a pack of 30 MiB. It answers the order
to shed all the same, is given guests, runs short again and is left out. An agent waits for its janitor before it answers
(`Copier::shed`), and a crash that ended the pruning would end the answer too.

**Fix.** A modelled host finishes pruning before it answers.

**Test.** That fix deals the seeds afresh, so it was checked with a variant that removes the leftovers and draws no chance. Seed 1133
then passes. Of 20,000 seeds, 6 fail with the old model and none with the variant. With one ledger to a commit it is 5 and none.

**Failed tries and cost.** None.
