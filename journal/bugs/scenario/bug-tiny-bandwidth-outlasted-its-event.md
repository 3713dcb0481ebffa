# A tiny bandwidth held a link long after its event

**Showed as:** a packet that began during a second of 10 bit/s kept its link for 1,000 s.

**Found by:** a tester of time and the network, by reading.

**Cause:** a packet's time was fixed as it started.

**Fix:** a change of bandwidth times the rest of that packet again, and all behind it. A blocked sender is woken by the new times, and a VM's
kernel is told of them.

**Test:** `test_a_tiny_bandwidth_holds_nobody_after_its_end` and `test_a_blocked_sender_goes_on_once_its_link_is_fast`.

**Failed tries and cost:** to leave the VM's kernel alone, we first let its card ask again at the next change that was certain. That missed a `when`
which sped the link up.
