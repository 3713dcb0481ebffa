# A far client all but stopped a data centre that was split among hosts

**Showed as:** four servers on one switch and a client 40 ms away, each on its own host, gained 20 to 40 µs in each 100 ms with all cores idle.

**Found by:** a tester of timekeeping, on 0.15.0.

**Cause:** packets shared a booking if they were within a quarter of the sender's lookahead, here 10 ms. In the gaps, other hosts took the receiver to be busy at its clock, which a quiet worker does not move until its next event is within reach. Two such workers waited for each other until a timeout woke them.

**Fix:** a gap is also at most a quarter of the least lookahead into the receiver's host. The hindmost booked worker then always has its next packet within its horizon. Calling a booked worker instead would have made it creep through each gap, one flight for each lookahead.

**Test:** `PromiseSchedules.NeedNoTimeoutWhereAFarClientSendsToNearServers`, all of whose 20 seeds hung before.

**Cost:** a far sender books up to one entry of 24 bytes for each packet to a host that has near neighbours.
