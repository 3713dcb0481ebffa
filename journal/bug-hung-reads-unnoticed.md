# A read or write that hung was never noticed

**How it showed.** Reads of a log hung on one host of three. The run reached its end, and waited for ever without naming it.

**Cause.** Only syncs were entered as waits for the disk.

**Fix.** So are the store's reads, writes, look-ups and listings, and the unpacking of the scenario. An agent stops reassuring a
caller whose file hangs.

**Test.** `test_a_host_whose_reads_or_writes_hang_is_left_out`.

**Cost.** A lock and a list entry for each such call.
