# After a rollback of the disks, a summary showed more than it called saved

**How it showed.** In a check of the promises (seed 2193), a resumed run's summary had figures up to 1.8 s, and for two
seconds said that 1.6 s were saved. The final digest was right.

**Cause.** The coordinator had died between its manifest and its summary, and the disks were then rolled back to 1.1 s.
The next one began with the manifest's figure, and replaced it with the older ledger's when it first published.

**Fix.** The saved point always comes from the manifest, which takes the greater of the two.

**Test.** `test_disks_that_were_rolled_back_take_nothing_from_what_the_folder_knows_was_saved` in `test_histories.py`.

**Failed tries and cost.** An earlier mend of the same kind covered only a `resume` that fails before it publishes. No cost.

**Tries at breaking it.** In six runs the coordinator was killed, and two or all three disks were rolled back, twice over. Some had a
`collect` or `--as-new-run` in between. In about 7,000 readings of the summary, the saved point never fell and was never behind the
figures. The output was whole and `verify` passed. The kills were not timed to the gap between manifest and summary.
