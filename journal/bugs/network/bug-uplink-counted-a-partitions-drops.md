# An uplink's figures counted drops that the trace gave to a partition

**Showed as:** with `access.loss` and a partition, the trace said `partition` for all of 100 packets, and `links` said that the uplink had
dropped 20 of them.

**Found by:** a tester of the operator's tools.

**Cause:** a packet with no way to go still crosses its uplink, to take its time there. The link drew its loss and counted it, and the fate
was put back afterwards. The same held for `no_route`.

**Fix:** a link neither counts nor renames a packet that is dropped already. The loss is still drawn, so no other packet changes.

**Test:** `test_an_uplink_counts_no_drop_that_the_trace_gives_to_a_partition`.

**Failed tries and cost:** none.

**Tries at breaking:** one broke it. The 20 packets were now in neither `drops` nor `packets`, so the uplink showed 80 of the 100 that the trace
and `hops` said had joined it. They now count as its packets, like the partition's other 80, and the test checks that sum too. In 24 drawn
GML and GraphML networks with loss, partitions and uplinks that go down, every link's drops matched the trace, and every delay the least path.

A second review tried that count with a lossy uplink, partitions, kills and pauses. Each uplink's `packets` and `drops` added up to its rows of
the trace, and the digest held across restores. The changed test only gained an assertion.
