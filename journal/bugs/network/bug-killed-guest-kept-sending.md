# A guest that had lost power went on sending

**Showed as:** at 1 Mbit/s, 279 datagrams came up to 3.3 s after a kill, and the next boot waited behind them. A Redis replica got 209 keys from its
dead primary.

**Found by:** a tester of time and the network.

**Cause:** the guest worked out each packet's departure as it was written, and the network took it at once. Nothing could call it back.

**Fix:** the uplink's port holds a packet while a kill may come before its last bit has left, and then gives it the fate `sender_off`. Both kinds of
guest empty their own count of the queue. See [the design](../../decisions/network/holding-packets.md).

**Test:** `test_a_power_loss_empties_the_guests_queue`, and the drawn networks of `test_packets_hop_by_hop.py`.

**Failed tries and cost:** the new fate needs segments of version 8. Runs in which a killed guest had unsent packets have new digests.
