# A short transfer through a shallow queue was 15% quicker or 17% slower than Linux's

**How it showed.** At 5 Gbit/s and a round trip of 200 µs, 3 MB took 12 to 15% less time than in a VM guest through queues of 30, 50
and 70 KB. At 1 Gbit/s and 500 µs, 4 MB took from 20% less to 22% more.

**Cause.** Which segments meet a full queue decides whether slow start overflows it once or twice. Print statements in a VM's kernel,
beside the same in ours, showed these departures, in the order in which a transfer meets them:

1. Linux makes a short first block up from the second, and cuts batches from that. We counted in blocks of one size.
2. It charges the send buffer 832 bytes for each block and each batch in flight. We estimated their number, at 896 each. That
   moved the writer's wake-ups, and so the ends of blocks.
3. A block is half of the peer's largest window, so the receiver's first windows matter too. They start a segment lower, are rounded
   up, and grow only into free room. The buffer's first measurement starts when the handshake ends, not at the SYN.
4. HyStart also runs during recovery, on round trips from timestamps, and then lowers the threshold.
5. Duplicate acknowledgements are merged even when they add a block, and a SACK block forgets neighbours that have left the list.
6. A DSACK counts as a delivery, but does not start a search for losses.

**Fix.** Each is now as on Linux. `Batcher` keeps the size of every unsent block.

**Test.** `test_tcp_on_short_paths.py`: each of eight shallow queues is within 10% by itself.

**After.** Three of 28 paths give the same segments and acknowledgements as Linux from first to last. The rest part late, or by a batch that goes one
acknowledgement sooner or later, and their means were within 6%. They were up to 15% off.

**What stays apart.** Transfers of 20 MB through 30 KB, at twelve round trips from 180 to 240 µs, take a mean of 65.6 ms on Linux, and
from 53.5 to 70.0. Ours took 56.9 and now take 69.4, under `cpu: free`. The default model adds about 9%, which had hidden the old error,
and so is now 16% over a Linux that computes for free. With a reader that wakes 12 µs late in both, it is 69.4 against 67.7. With that
reader and 3 MB through 20 KB, ours is 13% quicker in the mean, where Linux's own times run from 11.6 to 20.7 ms. The traces part
where the reader acts half a microsecond sooner and another segment is lost. Over seven delays of 4 to 24 µs and seven round trips, our
time is 1.01 of Linux's in the mean, but from 0.79 to 1.44 on one path. 

**That proved to be chance.** After [the mends for incasts](../study/bug-small-incasts-ran-too-fast.md) it was 1.01 in the mean, and from 0.69 to 1.26. A VM under `cpu: free` takes an
interrupt only between its calls of 500 ns, and two of the four traces that we read part there. With 2 µs of jitter, 31 transfers on one path take Linux itself from 10.1 to 17.1 ms,
and our mean is within 6% of its own on each of six paths, five of which had been 17% to 31% off. The test now compares such means.

**Failed tries.** Mending the blocks alone made one queue 42% slower, since their sizes follow the receiver's window. Rounding CUBIC's
time as Linux does changed nothing, and was left out. It was meant for 3 transfers of 360 that stayed at two segments under reordering
and took four times as long, where Linux had none. But Linux remembers a destination's reordering. With one transfer a boot, it has 2 of
399 and we have 3.

**Cost.** An idle connection grew from 544 to 568 bytes, and a sender with several blocks allocates a list of them. Results of runs
with bulk transfers change.

**Tries at breaking.** 360 connections in 30 runs, 12 of them with a VM at one end, had random buffers, segment sizes, clamps and corks, under
loss, reordering and duplicates. Writers fell silent after writes that were cut short by a full buffer or a bad pointer. Every byte arrived,
none stalled, and six runs that lost a host kept their digests. With `cpu: modelled` in both kinds, the two rows of shallow queues that are
compared under `cpu: free` are 0.0% and 8.2% over Linux's.
