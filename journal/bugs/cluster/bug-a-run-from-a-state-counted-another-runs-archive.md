# A run from a state counted another run's archive

**How it showed.** `free` was given once while a state was being made, so the hosts removed nothing. That folder was deleted later. In a run from the state, a single `free` then made the hosts remove the first records, of which one folder was left with the only copy.

**Found by:** a tester of upgrades and saved states.

**Cause.** The new run is founded on the state's ledger, and kept its list of archives.

**Fix.** The list is cleared when a state is lent. A state whose records have been freed was not lent before either.

**Test.** `test_a_run_from_a_saved_state_does_not_count_the_archives_of_the_run_that_saved_it` in `test_detached.py`. A first try held the clock still, and hung, since `free` waits for a new checkpoint.

**Cost.** None.
