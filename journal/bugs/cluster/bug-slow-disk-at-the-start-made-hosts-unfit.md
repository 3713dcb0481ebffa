# A file that compressed well made sound hosts unfit

**Found by:** a tester of limits.

**Showed as:** 600 MB of one byte, sent to disks that write 20 MB/s, was refused with "no answer in 15 s".

**Cause:** the sockets' buffers hid hundreds of MB of writing, and the agent said nothing while it received. A sender that waited for room heard nothing either.

**Fix:** the agent reassures its caller after each piece that it has taken, and a sender reads while it waits.

**Test:** `Slowness.OfDisksBehindLargeBuffersMakesNoHostUnfit`. `Slowness.HidesNoDiskThatHangsWhileFilesCome` guards the other side.

**Cost:** ten small packets a second during a join.
