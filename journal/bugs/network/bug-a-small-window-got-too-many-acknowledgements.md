# A small window got too many acknowledgements

**Showed as:** on paths of 2 ms or less, 100 KB took 0.77, 1.07 and 0.85 of a VM's time with an `SO_RCVBUF` of 6,000, 7,000 and 8,192.

**Found by:** a tester of TCP, at 8,192. A sweep of 33 sizes and latencies found the other two.

**Cause:** we laid the two traces side by side, twice.

1. The fifth segment was acknowledged at once only by us. Linux allows as many quick acknowledgements as half of the window has segments, and 16 at most. We always allowed 16.
2. Linux then set `PSH` on every second or third segment, and we on none. It cuts a batch at the edge of the peer's window, and pushes the last segment of each batch. Our batch stayed open across that edge. A receiver acknowledges a pushed segment as soon as its program has read it.

**Fix:** both rules. The first alone gave 0.77, 1.13 and 0.92, so it made one case worse. With both, all 33 agree to within 0.01%.

**Test:** `test_a_small_buffer_is_as_slow`, with those three cases.

**Cost:** digests change for connections whose window is under 32 segments, as on loopback and with jumbo frames.
