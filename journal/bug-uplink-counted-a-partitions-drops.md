# An uplink's figures counted drops that the trace gave to a partition

**Showed as:** with `access.loss` and a partition, the trace said `partition` for all of 100 packets, and `links` said that the uplink had
dropped 20 of them.

**Found by:** a tester of the operator's tools.

**Cause:** a packet with no way to go still crosses its uplink, to take its time there. The link drew its loss and counted it, and the fate
was put back afterwards. The same held for `no_route`.

**Fix:** a link neither counts nor renames a packet that is dropped already. The loss is still drawn, so no other packet changes.

**Test:** `test_an_uplink_counts_no_drop_that_the_trace_gives_to_a_partition`.

**Failed tries and cost:** none.
