# Packets are coded against their flow's history, across segments

## Problem
A trace may take 16 bytes a packet, and should take 10. It must give back the exact headers (52 bytes for TCP with
timestamps) and three times. Recovery wants blocks that come out the same wherever a guest ran, and the obvious way to get
them is to make each block, one guest over 100 ms, a compressed unit of its own.

Arithmetic on Corvid ruled that out before any code was written. A guest gets 167 packets in 100 ms, over 333 connections.
So a block almost never sees a flow twice, and each packet would pay for a port, two sequence numbers and two timestamps.

## Choice
What must repeat is a block's hash, not its bytes. The hash is taken over the records themselves, and the encoding is free
to keep state for as long as a worker lives. A worker's segments form a tape, each coded against those before it.

- Each field is predicted from its flow's last packet, and only a wrong prediction is stored.
- What is left of a header once those fields are taken out (flags, TTL, options) is one of a few skeletons, named by a byte.
- Each field has a column of its own, and zstd's entropy coder does the rest.
- History is dropped once there have been 64 packets for each flow, or when dead flows pile up. That bounds memory, and
  gives readers a place to start.

The price: a reader must start at such a fresh segment, and the results folder must keep the segments that a recovery
repeated, since later ones are coded against them. Readers therefore share the intervals out among overlapping tapes.

## Options tried
`replay-records DIR` records a saved run's packets again. Each row is one small change to the encoder, on the 23.6 million
packets of corvid-wan, in segments of 200 ms. The rows ran side by side on a busy machine, so compare the times only with
each other.

| encoding | bytes a packet | ns a packet in zstd |
| --- | --- | --- |
| Headers as they are, no history past a segment | 39.25 | 306 |
| Prediction, but no history past a segment | 17.10 | 108 |
| History, with all fields in one column | 10.97 | 74 |
| History, columns, one guess at the timestamp echo instead of three | 8.51 | 45 |
| **History, columns, zstd level 1** | **7.85** | **53** |
| Level 3 | 7.82 | 81 |
| Level -7, which has no Huffman coding | 9.53 | 36 |
| Level -7 with Huffman coding forced on | 8.02 | 46 |
| Level -50 with Huffman coding forced on | 8.29 | 33 |

Segments that stand alone miss the limit even at 200 ms. The negative levels save up to 20 ns, but need an unstable zstd
parameter to stay small, so level 1 stayed.

Where the bytes went: arrival time 2.37, TCP checksum 1.34, IP id 1.17, which flow 1.02, and under 0.4 for any other field.
The first two and the flow are close to their entropy: Poisson arrivals at nanosecond resolution, and a sum over a payload
that is not kept.

The IP id was a surprise. We had assumed a counter for each connection, as in Linux, but our kernel had one for each guest.
Giving each connection its own made the column vanish, and made the packets more like Linux's.

Workloads that the encoding was not made for, as the size of `records/`: one bulk iperf3 flow, 1.4 bytes a packet; a new
connection for each request, 3.8; an hour of 20 nearly idle guests, 7.8, most of it the blocks' hashes.

## Recording on cold caches
The first recorder kept a buffer of waiting packets for each guest ("Record packets, output and files in segments, and
gather them into a results folder"). In a profile of corvid-wan on eight workers its functions took 610 ns a packet: a
guest's state, its buffer and its flow table were each a cache miss, one after the other.

The second appends to one log for the whole worker, fetched ahead. It sorts the log by guest when it is full, and fetches
a whole run's entries, index slots and flows before it uses any. At first this gained nothing. The profile showed one load
stalling just as before, and the disassembly showed why: GCC 12 treats a function that only prefetches as having no effect,
and deletes calls to it. With an empty `asm volatile` in our prefetch helper, and with checksums checked before a header is
overwritten, the same profile gave 375 ns, or 1.1% of the run. Both profiles were taken on an overloaded machine, and
include the first read of the payload, which the guest would otherwise pay for.

## In flight, with no trace
`trace: off` keeps only counts, yet the totals must say how many packets were delivered before the end. The end is not
known when a packet is recorded, and a restored worker has forgotten the packets before its checkpoint. So a block lists
the delivery times that fall past its own interval. There are seldom any, and they also give a failed run its totals at
whatever instant its records stop.
