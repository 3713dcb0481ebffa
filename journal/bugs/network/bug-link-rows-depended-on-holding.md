# A link's rows depended on events that never happened

**Showed as:** 60 packets kept a link full for 0.7 s, but were all in the row of its first 100 ms. With a `when` that was never met, they were in
eight rows, seven of which showed no queue.

**Found by:** a tester of verdicts and events.

**Cause:** a held packet counted when it was let go, and any other when it joined the queue.

**Fix:** every packet counts when it leaves the queue. Its sample says how long it waited, from which readers get the queue at each interval's start.
What was in flight at the end shares one last row.

**Test:** `test_packets_hop_by_hop.py` holds each row's bytes against the plain model.

**Failed tries and cost:** at first the last row came several times, and a quiet link's earlier packets could follow a later one's row. The drawn
networks showed both.
