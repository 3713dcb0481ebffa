# Background traffic queued again after a faster link, and outran its links

**Showed as:** over links of 10, 100 and 10 Mbit/s, a flow beside 8 Mbit/s of background took 121 ms and lost 45%, where an exact simulation gave 62
ms and 29%. A burst also filled a far queue at once, 300 ms before it could get there.

**Found by:** a tester of verdicts and events.

**Cause:** a port knew only the link before it, and every port's rate changed at one instant.

**Fix:** a port also knows the slowest link that all of that traffic has crossed, and a guest's packet carries a mark of such links. A change of rate
reaches each port after the path's latency.

**Test:** `test_what_one_link_has_spaced_does_not_queue_again`, beside the same load from a guest, and
`test_a_burst_takes_its_time_to_reach_a_far_link`.

**Failed tries and cost:** a tester of the fix found three faults in its first form. Entries with different slowest links each had the link that they shared to themselves,
which gave 167 ms for 125. Marks went by a link's number modulo 16, and where two collided, a link of 10 Mbit/s carried 12.9. Such ports now keep the old rule, as do those past
the sixteenth slowest link. Spacing across parallel links was right until an event slowed them, and then gave 42 ms for 25, so it was taken out. What is left waits up to twice as long as beside
guests' traffic, and [was mended later](bug-background-queued-again-after-joins-and-events.md). The latency is that at the start of the run. Such runs have new digests.
