# Routers made a damaged IP header look sound

**Showed as:** a guest counted one more wrong TCP checksum than the trace held, in 2 of 16 runs under a VM's `netem corrupt`. That packet's length had lost a bit, yet its IP checksum was right.
A packet with a damaged id, TOS or TTL was accepted.

**Found by:** a judge of the promises and of loosened tests, a model.

**Cause:** to lower the TTL or set an ECN mark, simclock summed the whole header again.

**Fix:** it adjusts the checksum for that one byte, as in RFC 1624, so the receiver drops the packet. A sound header gets the same bytes as before.

**Test:** `test_routers_make_no_damaged_header_look_sound`, in which all of 300 datagrams are damaged, and neither a process guest nor Linux may accept one.

**Failed tries and cost:** the difference had been put down to tshark's way of classing packets, and the test allowed for 3. The first guess here was the trace's encoder, which loses nothing.
A real router would drop such a packet at the first hop. Here it takes its room on each link, as behind switches.
