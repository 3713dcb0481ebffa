# One old disk erased saved records

**Showed as:** one of a detached run's three hosts was restored from a snapshot that had been taken while another was down. It elected itself, and the two sound hosts then cut
their logs back. Of 174 s saved, `collect` gave 29.5 s and status 0. A completed run became an interrupted one in the same way.

**Found by:** a tester of hosts (model-run).

**Cause:** the snapshot's ledger had two voters, of which that host broke the tie. When histories met, the higher epoch won, and members dropped what its ledger did not name.

**Fix:** a new coordinator also needs a majority of all the undrained hosts. Of two histories, the one that was saved further prevails. A host gives its logs second names before it
accepts a ledger of another history.

**Test:** `OldDisks.*`. They also take the snapshot while the other host is drained, when the old disk does elect itself, and put it beside a host that had been left out.

**Failed tries and cost:** the majority alone is not enough, as those two variants show. See [the ledger as the only truth](../../decisions/cluster/the-ledger-as-the-only-truth.md) for the cost in
availability. What is set aside stays on the disk until the run's folder is removed.
