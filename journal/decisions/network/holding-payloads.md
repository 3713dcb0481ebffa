# Packets that hold their payloads

## Problem
A GB of TCP cost 0.6.0 about 6 s of CPU time between 128 pairs with eight flows each, and under 2 s in one stream. We suspected
spinning workers, but one worker on one core took as long. Of its time, about a fifth went to the forwarder and its queues, 17% to
the host's kernel, mostly for 4 GB of rings that doubled as they grew, and 16% to copying, summing and hashing. The rest is flat.
A step of 20 µs moves 8 MB, so every guest begins each grant with nothing in the cache.

A warm copy of a packet is nearly free. What cost was that each byte went to memory and back twice: in the send buffer, and
again in a packet that waited 640 µs for its uplink.

## The choice
- A TCP buffer of over 32 KiB is a row of pooled pages, which are never written over. A packet counts as a user of its page, and
  is put together, with its checksum, only when it arrives or leaves the worker. A checkpoint takes the pages from the pool.
- The receiving side still copies. The digest needs every byte hashed on arrival, and they are then warm. For that a guest takes
  all of a step's packets just before its grant.
- A crowd of events lies in piles by period, and a pile is sorted by radix in its turn.

## What each step gained
CPU seconds for 8.2 GB on one core of a busy 32-thread machine, without link-time optimisation. Each figure is one run, and
equal runs differed by a fifth. No step changed the digest. We did not time the parts of a step alone.

| step | before | after | method |
| --- | --- | --- | --- |
| Held pages, packets by guest, one pass to copy and sum, AVX2 for the hash | 21.4 | 12.4 | One flow a pair, 4.1 GB; in turn |
| The same with `mtu: 9000` | 28.9 | 14.9 | In turn |
| Piles of 4 µs in place of lines | 32.6 | 36.0 | Two cores at once, so no gain was seen |
| Link queues as trains, inboxes that give up cold blocks, ports on huge pages, more prefetching for bulk and 40 idle lines less for each grant | 21.7 | 19.4 | 4.1 GB, both on one core |
| The same, in five sites of corvid-wan | 25.5 | 24.6 | Both on one core |
| Piles that follow the traffic, no stall at a hop, no prefetching of a warm kernel | 30.3 | 30.2 | Two cores |

Piles of a fixed 4 µs were a mistake: in corvid-wan on ten cores most had one event, and they took 4.8% of all samples where lines
had taken 1.5%. Hence the period that adapts. Piles took the queues from 12% of the bulk profile to 8%, but we have no whole run
that shows it.

All together, with the rest of that day's work, in CPU seconds a GB:

| run | 0.6.0 | after | with `mtu: 9000` |
| --- | --- | --- | --- |
| 128 pairs on one core, busy machine | 5.1 | 3.7 | 1.1; 1.7 when the hypervisor had to back the pages |
| 128 pairs with the default plan, quiet machine | 3.7 | 2.8 | 1.2 |
| One stream at 10 Gbit/s | 1.8 | 1.7 | |

One worker's memory fell from 4.1 GB to 1.8. We had wanted half of the time, and a sixth with large frames, and missed both.
No function of the one stream has over 3.3% of its profile. Its receiver makes a system call for about every packet.

## Gained nothing
User seconds for 3.1 GB with `mtu: 9000` on one core of the quiet machine, against 3.5. We had hoped to keep the guests in the
shared cache.

| tried | seconds |
| --- | --- |
| Storing into the pages past the cache | 3.9 |
| That, and fetching them as non-temporal | 3.8 |
| Granting the guests upwards and downwards in turn | 4.8 |
| All three | 4.5 |

## Not built
- Sharing pages that hold equal bytes. Clearing fresh pages is up to a fifth of a run, but only benchmarks send one block again and again.
- Pages that all of a host's workers, or a guest's host processes, can see.
- Taking in an acknowledgement without a grant. Whether it wakes anybody is known only from its connection, and fetching that
  is most of the cost.

## Why 0.7.0 was slower in corvid-wan
One profile of each on the quiet machine, in the 1.4 s before `incast.yaml`'s first burst, gave these µs a packet:

| | 0.6.0 | 0.7.0 | after |
| --- | --- | --- | --- |
| The loop, the inbox and the scheduler | 0.71 | 0.82 | 0.73 |
| TCP and IP | 0.81 | 0.89 | 0.73 |
| Forwarding | 2.17 | 2.35 | 1.87 |
| Prefetching the kernel | 0.73 | 0.80 | 0.76 |
| Translated code | 5.78 | 6.19 | 4.32 |
| Slowdown | 1.44 | 1.49 | 1.05 |
| Slowdown in the burst's worst 100 ms | 6.4 | 6.1 | 6.1 |

So we found no one cause. The second step for each received packet costs at most 0.1 µs, which is under 1%. The largest rise was
in translated code, but every part rose by about as much in proportion, which one run cannot tell from noise.

## Many connections
In a Redis mesh of 100 nodes, no function of sockets, epoll or timers has 0.4% of the samples, so we changed nothing for it.
