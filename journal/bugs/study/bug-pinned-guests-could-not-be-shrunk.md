# A failure with pinned guests could not be repeated or shrunk

**Showed as:** the study's printed command and `shrink` were both refused.

**Found by:** a tester of faults, checks and studies (model-run).

**Cause:** both used one host.

**Fix:** the command has the run's `--hosts` or `--cluster` if it needs them, its `--stuck-timeout`, and whole paths. `shrink` drops each `host`.

**Test:** `test_a_failure_with_pinned_guests_is_repeated_and_shrunk`.

**Failed tries and cost:** none. In one of 20 loops of the test on a crowded machine, a trial's local agent reset its connection and said nothing, so `shrink` ended with status 1.
The cause was not found, and 25 more shrinks did not repeat it.
