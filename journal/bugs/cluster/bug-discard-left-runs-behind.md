# `discard` left three kinds of data on the hosts

**Found by** testers of the operator's commands.

**How it showed.** It left the run that a new one went on from, and refused a detached run of another build. Without a results folder, a second try missed a host that only the ledger had named.

**The cause.** It knew one id. It counted upgraded hosts as able to go on with the run. Nothing remembered the silent host once the ledgers were gone.

**The fix.** An earlier run goes [if that is proven safe](../../decisions/cluster/ended-runs-need-no-coordinator.md), and is named otherwise. A host of another build counts as out of the run. Silent hosts are noted in the folder that the command names.

**The test.** `test_the_run_that_a_new_one_went_on_from_goes_with_it` and the three after it, and `test_a_detached_run_of_another_build_can_be_discarded`.

**The cost.** One more survey for each earlier id. `discard` may make the folder that it is given.
