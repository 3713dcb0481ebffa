# Single transfers through a shallow queue were up to 24% from Linux's

**Showed as:** 3 MB through 20 KB at 5 Gbit/s took 16.0 ms in process guests and 12.4 ms in VMs.

**Found by:** a tester of time and the network.

**Cause:** we ran each path with all four pairings of the two kinds, which tells the sender's faults from the receiver's.

1. A VM under `cpu: free` took no interrupt during the 500 ns of a system call. Its acknowledgements left unevenly, so another segment met the full queue.
2. The comparison was unequal. The sender sleeps until a whole millisecond, and Linux wakes it 50 µs late. CUBIC counts in ticks, so that alone changed Linux's own time from 20.0 to 13.7 ms.
3. HyStart went by the least round trip of all, which is the handshake's. Linux's goes by those of data, in whole microseconds. Through 100 KB we were 10% quicker.

**Fix:** a VM takes interrupts during a call, the sender asks for exact sleeps, and HyStart follows Linux. From reading Linux's code, a receiver also times its buffer in whole microseconds,
and stops its quick acknowledgements once that is half full. Neither closed any gap that we measured.

| Paths, with three transfers each | Within 0.1% of Linux's time | Within 10% | The worst |
| --- | --- | --- | --- |
| 28 latencies near 200 µs, through 20 KB | 78 of 84 | 83 | 29% slower |
| Five latencies from 20 to 500 µs, through 10 to 100 KB | 44 of 60; 37 before the third mend | 60 | 9.8% slower |

**Test:** `test_a_single_path_on_which_half_a_microsecond_decides`.

**Failed tries and cost:** what is left begins at the receiver, whose window meets the edge of its buffer a few segments sooner or later than Linux's. We blamed the rounding of its
times, which only moved the worst case from 46% to 29%. That stays, as `test_a_transfer_whose_window_meets_the_edge_of_its_buffer`. Runs with VMs, and many with bulk transfers, have new digests.
Exact sleeps only make the comparison equal, as a reader of the changed tests pointed out. With the usual slack the first path is still 27% off, which stays as
`test_a_single_path_from_a_sender_with_the_usual_timer_slack`. [A later look](../study/bug-equal-starts-still-lost-other-segments.md) found that both come from unequal starts.
