# Transfers that began on the same nanosecond still lost other segments than Linux's

**Showed as:** single transfers of 3 MB through a shallow queue were up to 50% from a VM's. On one path Linux waited for a timeout, and we did not.

**Found by:** a sweep of drawn paths, after a look at the two expected failures of [the earlier fix](../network/bug-single-transfers-differed-from-linux.md).

**Cause:** those two are no fault of our TCP. A VM's sender begins 477 ns later, since its clock read is a call, or 50 µs later with the usual timer slack. Linux's own time moves from 17.0 to 16.2 ms with the first shift,
and from 14.9 to 12.0 ms with the second. From equal starts we take the same times to a microsecond. So we drew 300 paths with three equal starts each, and read the first packet that differed:

1. The acknowledgement that ends a handshake does not use up its timestamp's echo. So if a tick falls there, Linux's receiver has a round trip from the first data, and grows its buffer sooner.
2. Linux reviews its receive buffer after each record that a read takes, and not after the read. A record is up to 18 segments that came one after another.
3. Each record costs the buffer 256 bytes more. We had counted one in all.
4. A block at which a write has paused is pushed, even if its last segment leaves alone. The receiver then acknowledges that at once.

**Fix:** each is now as on Linux. From reading its code, CUBIC also no longer counts the segments that slow start has used, which has no test.

| 900 transfers | Within 0.1% of Linux's time | Within 10% |
| --- | --- | --- |
| On the paths that we read | 742 before, 859 after | 869 before, 893 after |
| On 300 further paths | 751 before, 860 after | 879 before, 891 after |

The paths have latencies of 10 to 250 µs, queues of 10 to 100 KB, and 1 or 5 Gbit/s. On the further ones, our time is 1.000 of Linux's in the mean. The worst are 1.34, and 0.04, which we did not trace.

Drawn incast 18 had been 16% ± 7% off on 16 seeds. On 128 new ones, a number that we chose beforehand, it takes 2.93 ± 0.04 ms against 2.87 ± 0.04. So that was chance.
We also ran the process guests' side of every table again but the outages', on its 16 seeds. Beside that draw, one figure was then over 10% from the recorded VMs': the last finisher of the 1 MB incast, at 158.6 ± 3.7 ms for 134.2 ± 4.8.
On 64 new seeds it is 146.0 ± 2.8 ms, and was 149.9 ± 2.4 before the fix. VMs gave 145.8 ± 5.8 on the first 16 of those.

**Test:** `test_a_transfer_takes_linuxs_time_when`.

**Failed tries and cost:** most runs with bulk transfers have new digests. Rounding the handshake's round trip as Linux does showed no gain, and was taken out.

Timer slack for process guests was not built: the manual promises that a sleep ends on its nanosecond. So those two tests still fail, and stay.

Two of the paths that are left part at CUBIC's cube root. Linux's starts from a table that was adjusted by hand, and is 0.06% too large when the window is 29 below its plateau. It then holds that window for 31 ms, where the
exact curve grows. That is so for 57 of the first 300 distances. Six formulas for such a table each got 36 or more of the 300 wrong, and we copy none of Linux's code.
`test_a_transfer_on_which_the_rounding_of_a_cube_root_decides` is expected to fail. Three others part by one segment in a recovery, for a cause that we did not find.
