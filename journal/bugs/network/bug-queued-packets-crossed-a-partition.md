# Queued packets crossed a partition

**Showed as:** a guest with 300 datagrams queued at 1 Mbit/s was heard for 3.3 s after it was cut off.

**Found by:** a tester of time and the network.

**Cause:** a partition went by when a packet was written.

**Fix:** it goes by when the packet starts to leave its guest, and again by that instant plus all its later waits, since a router's queue leaked in
the same way. See [the design](../../decisions/network/holding-packets.md).

**Test:** `test_a_partition_stops_what_waits_in_any_queue`.

**Failed tries and cost:** we first judged by when the packet left the last queue in which it had waited. A wait of 4 ms at the end of a path of 300
ms then dropped a packet whose twin got through, and an older test of picks showed that.
