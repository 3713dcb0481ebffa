# A read or write that hung was never noticed

**How it showed.** Reads of a log hung on one host of three. The run reached its end, and waited for ever without naming it.

**Cause.** Only syncs were entered as waits for the disk.

**Fix.** So are the store's reads, writes, look-ups and listings, and the unpacking of the scenario. An agent stops reassuring a
caller whose file hangs.

**Tests.** `test_a_host_whose_reads_or_writes_hang_is_left_out`, `test_collect_passes_over_a_host_whose_reads_hang`.

**Taken back.** Watching the sent files at a join in the same way. A disk that is only slow could then never join. A join now
[tells the coordinator](bug-hung-join-held-up-the-start.md) instead.

**Cost.** A lock and a list entry for each such call.

**Tries at breaking it.** One host's opens, looks, reads and writes were made to hang in mid-run on seven kinds of file, though
not every kind meets every call. All 28 runs ended within 20 s with the right digest. A hang during a join was not tried.
