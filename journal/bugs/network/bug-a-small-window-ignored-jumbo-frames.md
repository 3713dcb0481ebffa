# A small window was too quick with jumbo frames

**Found by** a tester who compared the two kinds of guest.

**How it showed.** With an `mtu` of 4,000 or 9,000 and an `SO_RCVBUF` of 6,000 or less, a transfer took half of a VM's time or less.

**Cause.** A peer puts at most half a window in a segment, and such a segment still costs the receiver whole pages. The model knew that only for a window below one segment, and only for Ethernet's usual size.

**Fix.** It holds for any window below two segments, except on loopback. To drop only the limit on the size left an `mtu` of 4,000 at half a VM's time. With both changes, large writes take a VM's time to four digits in 23 of 24 cases. Writes of 1,000 bytes are still up to 47% off.

**Test.** `test_a_small_buffer_is_as_slow_with_jumbo_frames`.

**Cost.** Such connections' digests change. With jumbo frames and an `SO_RCVBUF` of 3,000, 400 KB now take 58 s, as they do in a VM.
