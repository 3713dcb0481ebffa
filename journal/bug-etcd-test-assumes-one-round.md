# The test of a cut-off etcd leader assumed one round of election

**How it showed.** It passed or failed by which packages were installed, and its scenario failed it with 3 of 20 seeds.

**Cause.** The test, not the product. With 2 of 16 seeds both followers stood in the same term, and a second round
began 13 and 19 ticks after the first. Raft allows that.

**Fix.** Each candidacy is held to its own 10 to 19 ticks, and the election to 20 ms after the last candidacy. With one
round that is the old bound, applied to the candidacy.

**Test.** `test_a_cut_off_etcd_leader_is_replaced_and_its_lease_expires_on_time`, tried with both of those seeds.

**Failed tries and cost.** None.
