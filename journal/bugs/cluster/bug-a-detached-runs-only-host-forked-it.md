# A detached run's only host forked it from a restored disk

**Found by:** a tester of archives.

**Showed as:** a run with `cpu: measured` grew from one host to two. Its first host was restored from a snapshot, went on by itself, and showed other output for time that had been saved.

**Cause:** a restored disk looks like a restart, and deputies were exempt from `require_second_witness`. A `stop` also cleared the doubt, and `hosts add` left no mark that `resume` heeded.

**Fix:** such a deputy waits for the user's `resume`, as one of two hosts does. A ballot that only that host has seen leaves the doubt, and a folder whose `hosts.json` has a further member does not agree with the disk.

If the folder is as old as the snapshot too, and no later host answers, then every byte that `resume` can read is as it was before the run grew. No rule can refuse that and still resume a run that has only restarted. A run that repeats still goes on, since it records the same again.

**Test:** `OldDisks.ADetachedRunThatDoesNotRepeatAwaitsItsUserOnceItsOnlyHostHasRestarted` and `test_a_detached_run_does_not_go_on_from_a_disk_of_when_it_had_one_host`.

**Cost:** a measured, detached run on one host needs a `resume` after each restart of its agent.
