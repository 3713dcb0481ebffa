# TCP into a small receive buffer was too quick

**Showed as:** 100 KB took 0.52, 0.64 and 0.82 of a VM's time with an `SO_RCVBUF` of 1, 2,048 and 4,096.

**Cause:** the two traces differed at the first acknowledgement, whose window was 3,995 for us and 2,896 in the VM. With no window scale, Linux offers only whole segments.
And in the least buffer the peer's segments are half a window, so each costs more than twice its size.

**Fix:** both rules. The first alone left the least buffer at 0.50.

**Test:** `test_a_small_buffer_is_as_slow`, to within 3% of a VM.

**Left:** with 8,192 bytes and a round trip of 0.4 ms we still took 0.84 of the VM's time, which had [two further causes](bug-a-small-window-got-too-many-acknowledgements.md).
