# The example of a cut-off etcd leader, and its test, assumed one round of election

**How it showed.** The test passed or failed by which packages were installed, and the example failed with 3 of 20 seeds.

**Cause.** In the two failures that were read, both followers stood in the same term, and a second round began 13 and 19
ticks after the first. Raft allows that. The lease holder counted terms and wanted exactly one, and the test wanted the
election within the first round's bounds.

**Fix.** The holder wants exactly one new term that has a leader. Groups that are not cut still allow no new term. The test
holds each candidacy to its own 10 to 19 ticks, and the election to 20 ms after the last candidacy.

**Test.** `test_a_cut_off_etcd_leader_is_replaced_and_its_lease_expires_on_time`. It passed with seeds 1 to 24, three of
which had a second round.

**Failed tries and cost.** The first try changed only the test, and the same seeds went on failing in the holder.

**Tries at breaking it.** The test allowed a further round for any reason, such as a request that was lost. So it also
asks that the other member answered or refused each candidacy within 10 ms. A first try asked instead that both had
stood within 10 ms of each other, and failed with 3 of 18 seeds. In the two that were read, the votes were not split by
a close race: the other member had counted one tick less since the last heartbeat, ignored the request as its leader's
lease had not expired, and stood in the same term 0.3 or 0.4 s later.
