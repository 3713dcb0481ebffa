# SIGTERM between two coordinators skipped the drain

**Showed as:** hosts were retired in turn. After the one that coordinated, two exited with 0 within 10 ms, holding the only copies of a log.

**Found by:** a review of the cluster's design (model-run).

**Cause:** an agent counted as drained whenever no coordinator was connected to it.

**Fix:** an agent exits with 0 only if each unfinished run in its data folder has released it by a committed ledger. It still joins those runs, so that their next coordinator can.
Without one it exits with 1 after a deadline, and names the run.

**Test:** `Departures.HostsMayBeRetiredInTurnAndDestroyedAsSoonAsTheyExit`, `Departures.FromARunWithoutACoordinatorOnlyThoseSucceedThatItHasReleased` and
`test_an_agent_that_no_coordinator_releases_fails_and_names_the_run`.

**Failed tries and cost:** an agent that holds an interrupted run now exits with 1 after 3 s, until that run is finished or its folder removed.

**Tries at breaking:** a tester of the fix (model-run) found that a host with a damaged vote still exited with 0, and that a run which `--as-new-run` had replaced kept every agent from doing so. The first now
goes by its lost ledger, and the second is released by the new run's first commit (`Departures.AHostThatHasLostItsVoteStillNeedsARelease`, `test_a_run_that_a_new_one_has_replaced_holds_no_agent_back`).
