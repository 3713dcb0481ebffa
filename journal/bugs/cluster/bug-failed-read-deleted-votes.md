# One failed read deleted a host's vote and ledger

**How it showed.** After half a second without descriptors on each host, a run could be neither collected nor resumed.
A failed `stat` made `resume` overwrite summary.json, and an agent that could not open itself called that another build.

**Cause.** `read_if_there`, `stamp_of` and `read_range` gave "empty" or "absent" for any error. An empty vote differs from
the one that was written, which counted as tampering, and the file was removed.

**Fix.** They tolerate only absence, and throw on the rest. The system's own files (`read_if_offered`) and the host's
programs may also be closed to the user. A copy of a log or pack counts as damaged only if the disk fails twice at the same
place (`read_copy`). A suspect vote is renamed to `vote-set-aside-*`. A vote whose rename succeeded and whose folder's
sync failed is known as the agent's own. An agent that cannot read its data says why, and does not answer as an empty host.
A failure to read `records/manifest.json` or `origins.json` is no longer taken for damage, after which they were written afresh.

**Tests.** `StoreErrors` in tests/cluster/store_errors_test.cpp; the first three of tests/e2e/test_disk_errors.py.

**Wrong guess.** Throwing on every read error would leave a host with one bad sector out for good, since it would never
replace that copy.

**Cost.** A host whose vote can never be read takes no part in that run, `collect` included.

**Tries at breaking it.** Opening, looking at, reading, writing and syncing were each made to fail on 11 kinds of path, at a
run's start and in its middle. No agent died, and no run that went on had another digest. A failure at the first inquiry
refuses the run and names the host. One in `scratch/` did so too, [wrongly](../files/bug-disk-fault-at-the-start-refused-the-run.md).
And `collect` [passed over the logs](bug-logs-useless-without-a-vote.md) of a host that could not read its vote.
