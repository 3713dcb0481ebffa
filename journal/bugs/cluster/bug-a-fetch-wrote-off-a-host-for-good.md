# A fetch of guests' files failed when hosts restarted in turn

**Found by:** a tester of live moves, whose faults went on past a run's end.

**Showed as:** `attach` failed with "no host that answers has a sound copy, and host0, host4 did not". The two had never been away together, and host0 was up. `files --out` did the same.

**Cause:** a host that failed twice was given up for the rest of the command, so that not every file would wait for it. The count was also shared by all threads, so two old connections could write off a host that had just restarted.

**Fix:** when a host that had been answering is given up, the others are tried again. Each read counts its own failures.

**Test:** `test_a_long_fetch_outlasts_hosts_that_restart_in_turn`.

**Failed tries and cost:** calling hosts back without limit would never end between two hosts that answer only small requests, so there are two such rounds for each host.
A host that is silent as the command starts is still not asked later. The command then fails, names it, and can be given again.
