# A million full packets at once

## The problem
In `examples/corvid/incast.yaml`, 600 clients each send 64 KB to 40 servers. That is 1.5 GB and 1.3 million packets in
100 ms, and the worst slowdown over 100 ms was 8.6, against a limit of 5. We knew that 12% of the machine cleared fresh
pages and that a quarter idled, and expected memory to be the whole story.

A profile of those 100 ms (23.7 s of CPU) said otherwise: 24% in the forwarder and its heaps, 16% in page faults, and 15%
in copying payloads. Counters showed 28 million hops and 2.9 million crossings between workers.

## What was kept
Worst slowdown over 100 ms on a quiet 32-thread machine, with the first burst only and the digest unchanged. Each figure is
one run; alike runs differed by up to 0.6.

| step | worst |
| --- | --- |
| Less work in the heaps (`6d1234f`, `b1259f7`) | 8.98 |
| And packets in transit on huge pages (`c37e3fa`) | 8.15 |
| And buffers from a pool for each worker (`5f68001`); with the pool and the packets on small pages, 7.51 | 7.15 |
| And rings of 512 KB between workers, for 64 KB | 5.72, 5.89 |
| Rings of 1 MB that restart at the front (`e8ace40`), with that hour's work on small packets | 4.26, 4.45, 4.84 |

We did not time the old commit on that machine, so the first row shows no gain; the profile below does.

**The heaps.** A port with one feeder gets its packets in order anyway, so a packet no longer waits there. That left 7.5
million waits, but cut the heaps' time only from 2.35 s to 1.6 s. We had pictured heaps of 50,000 events. They held 1,000
to 8,000, and were slow because the payloads kept pushing them out of the cache. A calendar or radix queue would have
needed a bucket width, or have cost the quiet case more lines. But the events of a burst come over a few links, each in
order. So beyond 400 events they are sorted into lines as in patience sorting, and only the heads are in the heap: 1.0 to
1.3 s, fetching of payloads included.

**Fresh memory.** µs for 4 KiB, with 32 processes at it together, in two rounds:

| memory | first touch | giving it back |
| --- | --- | --- |
| Shared, as arenas are | 7.5, 5.4 | 3.8, 3.0 |
| The same, with `MADV_POPULATE_WRITE` | 8.2, 7.5 | 15.6, 9.5 |
| Private | 6.0, 5.5 | 3.7, 2.9 |
| Private huge pages | 11.0, 2.8 (0.3 for one process, on memory just freed) | 0.07, 0.04 |

Faulting ahead gains nothing, and arenas must be shared. Our first plan was a private, huge upper part of each arena. But a
client needs 2.5 MB, which would round up to 4. So the guests of a worker borrow from one pool instead. It breaks the rule
that an arena points at nothing outside itself, and pays with a back pointer in each block: before a checkpoint or a fork,
the loans move home. The pool first kept its peak, and loading corvid-wan's keys left 1.6 GB in it. Since loans can move, it
now compacts itself, and holds 2 MB a worker.

**The idle quarter** was not uneven load, as we had assumed. A ring held 42 full packets, and its reader empties it only
between rounds, so senders stood waiting. With large rings the cores were 89% busy. Cycling through 1,681 large rings would
take 1.7 GB; restarting an empty one at its front makes that 100 MB, and 320 MB after a burst.

## What gained nothing

| tried | worst, against 4.26 to 4.84 | CPU in the burst, against 14.1 s |
| --- | --- | --- |
| Storing payloads past the cache as they come from another worker | 4.20, 4.35, 4.80 | 13.7 s |
| Huge pages for guests' own mappings of 4 MB or more | 4.45, 4.76 | 13.7 s |
| Prefetching the next spare packet block (a noisier hour) | 6.15 and 6.23, against 6.34 and 6.75 | 17.3 and 17.6 s, against 17.0 and 17.7 |

## What is left
- Copies are a fifth of the burst. Sending a payload straight to its last worker, and only its header through the others,
  would save 1.4 of 2.4 crossings, which we put at 10%. It would also split every packet in two for checkpoints, so we did
  not build it.
- A burst takes 3.5 GB more memory, half of it Redis's own. If the hypervisor has yet to back that memory, each 4 KiB costs
  about 11 µs more. The first run on a new virtual machine therefore had a worst slowdown of 9 to 13. On one that returns
  free huge pages to its host, every run pays so, and there the huge pages lose: 7.7 s of CPU went on clearing them, where
  small pages' faults had taken 3.9 s.

## Bulk transfers
The pool also halved the cost of long paths, whose megabytes of buffer had been faulted in and punched out over and over.
µs of CPU a packet in `benchmarks/scenarios/bulk.yaml` on one core of a busy machine, one run each:

| path | `a686589` | after |
| --- | --- | --- |
| 10 Gbit/s, 0.1 ms round trip | 2.70 | 2.57 |
| 100 Gbit/s, 0.1 ms | 2.33 | 2.19 |
| 100 Gbit/s, 0.4 ms | 5.05 | 2.43 |
| 10 Gbit/s, 4 ms, 8 flows, 0.01% loss | 6.83 | 3.29 |
| 10 Gbit/s, 100 ms, 0.001% loss | 6.34 | 2.71 |

So the cost no longer grows with the window. With 4,096 flows it is 17 µs, and the largest part is iperf3's `select` over
128 sockets.

## Small packets
In corvid-wan all of `tcp::` is 2.5% of the samples. A connection with its timers is 712 bytes, and packing the used part
into nine lines instead of twelve would save under 1% by our count of misses, so we left its fields where they read best.
