# Nothing copied an ended run's logs again after an upgrade

**Found by** a tester of upgrades.

**How it showed.** `collect` warned that one host had the only copy of a log, and no command could make another.

**The cause.** Only a coordinator of the run's own build copied logs, the setup and the scenario's files.

**The fix.** `collect` and the mender [share one repair](../../decisions/cluster/ended-runs-need-no-coordinator.md), which covers all of them, with their parity.

**The test.** `test_the_logs_of_an_ended_run_are_copied_again_after_an_upgrade` and `Mending.LogsAndTheSetupAreFetchedAgain`.

**The cost.** Agents read their logs and sent files once a day too. A file that runs share is read once.
