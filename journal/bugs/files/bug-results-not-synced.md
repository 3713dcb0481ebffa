# The results' own files were not synced, and a `collect` that was cut short barred the next

**How it showed.** No sync named usage.json, hosts.json or progress.jsonl. A block of zeros in the last, as a power loss can
leave, made `resume` and `collect` refuse the folder. So did records without a summary, from an interrupted `collect`,
which never wrote usage.json either.

**Cause.** Only the summary was written durably, and `collect` wrote it last. Any line that did not parse was an error.

**Fix.** The three are synced before any summary that does not say `running`. Lines that do not parse are passed over, and those
with zeros are taken out. `collect` and `resume` put a summary in a new folder first. `collect` writes the guests' usage from the ledger.

**Tests.** The last two of tests/e2e/test_disk_errors.py, and `test_a_collect_that_was_cut_short_is_finished_by_the_next`.

**Cost.** Three more syncs at the end. `resume` reads all of progress.jsonl once.

**Tries at breaking it.** `collect` and `resume` each met a failed open, look, read, write or sync, or were killed in a write,
on seven kinds of file in the results. In all 84 tries nothing that had been shown was cut, and the next `resume` gave the
right result. No real power was cut.
