# Packets were shown as dropped after the run had ended

**Showed as:** after an early end, queued packets had the fate `partition`, `link_down` or `guest_off` from an event that the run said never happened.
A steady `loss` or a full queue also dropped packets after the `duration`.

**Found by:** the author of 0.10.0's ports, and for kills a tester of verdicts and events.

**Cause:** a port gives a packet's outcome ahead of time, before anyone knows of the end. A delivery's record has its instant, so readers could tell
which came too late. A drop's had none.

**Fix:** a drop has an instant too, in the packet's record, its block and its port's sample. Readers call it `in_flight` if that is not before the
end.

**Test:** `network/test_queues_at_the_end.py`, and the plain model of `test_packets_hop_by_hop.py`, which now has the same rule.

**Failed tries and cost:** we first planned to keep every port with an event within reach of the news of the end. That would have held many more
packets, and left steady losses wrong. Segments have version 9, and a drop takes several more bytes. A run that would have dropped a packet after its
end has a new digest.

**Checked after:** the plain model agreed with every packet's fate and arrival, and with every link's rows, on 1,007 drawn networks with three VMs each. Of those, 407 ran
before the last mends of addresses and background traffic, and 600 after. All 552 GML and GraphML files of the Topology Zoo load in 0.10.0 with the right numbers of routers and links.
