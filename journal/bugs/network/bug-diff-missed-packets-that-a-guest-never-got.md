# `diff` and the digest called two runs the same, although one had lost packets

**How it showed.** A run ended inside a receiver's pause, and 101 of 150 packets were `guest_paused`. It had the digest of the run without the pause, and `diff` exited with 0.
The other way round, `diff` exited with 1 against a run whose pause had no end, though their traces were the same.

**Found by:** a tester of the results (model-run).

**Cause.** A packet is hashed as delivered once it is due. Readers work out later that a pause or the run's end kept it from its guest, and `diff` compared only the hashes.

**Fix.**

- Blocks already count the kept packets, and those that a kill destroyed. The digest now covers both: the second with their interval, and the first once the run has ended.
  A run that loses no such packet keeps its digest. Segments have version 4, with the same layout, so that `verify` and `collect` give older runs the digests that they saved.
- When the hashes agree, `diff` compares what each guest got and lost. With a trace it also compares those packets one by one, and names the first.
- The manual says that `diff` compares packets and output, not scenarios. So where two blocks have the same bytes but other counts of drops, it goes by the fates in their traces.

**Tests.** In tests/e2e/test_lost_at_guests.py, from `test_diff_sees_what_a_paused_guest_never_got` on.

**Not taken.** Recording the drops at the end as packets of their own: each packet has exactly one record, which the audit checks. Hashing what is in flight at the end: that would change the digest of most runs that reach their `duration`.

**Cost.** One more reading of the blocks, and of the packets if a guest was paused or the counts differ. `diff` reads an interval's packets for each block that it has to look into.

**Still open.** A loss that the scenario foretold is hashed as a drop, without the arrival, and any other as a delivery and a count. So such runs have two digests though their traces are the same, and with `trace: off`
`diff` has only the hashes and exits with 1. Runs that are saved cannot be mended, since the hashes cannot be undone. For new ones the engine would have to keep every packet of a pause, as if it might end; that was not built.
`test_two_pauses_that_lose_the_same_packets_are_the_same_without_a_trace` is expected to fail. Two runs that differ only in when they end, with a packet in flight at the first one's end, still have one digest; `diff` tells them apart.
`test_the_digest_sees_that_a_packet_was_in_flight_at_the_end` is expected to fail too.

**Tries at breaking:** by a tester of the fix, model-run. In 21 random scenarios with pauses, kills and picks, `diff` saw no difference between trace levels or numbers of hosts.

**Tries at breaking:** by a tester of the fix, model-run. None worked. 144 runs had random pauses and kills, named or picked, and 32 of them were 0.5.0's. In all 576 pairs, `diff` exited with 0 just if traces and
logs were equal. Digests were the same on three hosts without a trace, and after `collect`; 0.5.0's runs kept theirs.
