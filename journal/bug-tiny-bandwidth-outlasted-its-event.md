# A tiny bandwidth held a link long after its event

**Showed as:** a packet that began during a second of 10 bit/s kept its link for 1,000 s.

**Found by:** a tester of time and the network, by reading.

**Cause:** a packet's time was fixed as it started.

**Fix:** a change of bandwidth times the rest of that packet again, and all behind it. A blocked sender is woken by the new times, and a VM's card
asks again at the next change that is certain.

**Test:** `test_a_tiny_bandwidth_holds_nobody_after_its_end`.

**Failed tries and cost:** a VM cannot be told in advance of a `when` or a pick that speeds its link up. If its queue is full then, the queue drains
at once, but its next packet still waits for the old instant.
