# Background traffic queued again at each hop

**Showed as:** over ten equal hops at 120% load, packets took 243 ms, where 43 ms is the most possible.

**Found by:** a tester of time and the network.

**Cause:** each port drew its background packets at random instants, as if no link had spaced them.

**Fix:** a load now names the link that brings it. Its packets pass through a model of that link's queue, so they come no faster than it sends. A
guest's packet that came by the same link takes its time there too, and finds one just ahead of it as often as that link was busy.

**Test:** `test_packets_wait_as_they_do_beside_a_guests_traffic` compares four loads with the same load from a guest.

**Failed tries and cost:** spacing alone would not do: guests' packets would add to a full load at every hop, where in truth they had displaced as
much. Runs with background traffic have new digests.
