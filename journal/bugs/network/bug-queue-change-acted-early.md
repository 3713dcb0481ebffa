# A change of a queue acted before its time

**Showed as:** an event at 3 s dropped 100 packets at 1 s.

**Found by:** a tester of time and the network.

**Cause:** a port took all its settings from the instant at which a packet would start to be sent.

**Fix:** a port never looks at a change before its instant. See [the design](../../decisions/network/holding-packets.md).

**Test:** `test_a_smaller_queue_drops_nothing_that_came_before`.

**Failed tries and cost:** none.
