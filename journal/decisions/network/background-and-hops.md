# Traffic with no guests, and hops with no records

## Background traffic
Users want a busy link beside the service that they study. A real sender costs the guest's whole stack for each packet: ten
seconds of iperf3 at 800 Mbit/s took 2.6 CPU seconds.

- Packets with no guest that travel through the engine would be exact. But routes, plans and records are all keyed by guest,
  and every hop would cost what it costs now, watched or not.
- A fluid that takes a share of the bandwidth costs nothing, but below full load it makes no queue at all, and the tail of
  the waits is what users are after.
- Each port can draw its own random arrivals, when a guest's packet comes to look. The draws depend only on when packets reach
  that port, so no plan can change them, and nothing passes between workers.

We built only the third. The same ten seconds take 0.15 CPU seconds, start-up included. Mean waits are within 10% of M/D/1 at
loads of 0.5 and 0.8. It treats successive links as independent, which overstates the waits behind a link of the same speed,
since a real link smooths what it passes on.

A port that nobody has visited for long starts from a little way back. How far follows from how long the queue takes to fill,
drain and settle at its load.

## Directions
Routing, the planner's order and the audit all take a link to be the same both ways. Rather than teach each of them, a link
with two specs gets a third that stands for it: the lesser latency and the greater bandwidth, so that every lower bound still
holds, and a penalty that makes its route cost the mean. Only ports look behind it.

## Hops
Recording each hop's wait would take several bytes for each hop, against 6.8 for a whole packet today. But the network is a
function of the scenario and of what was sent, and the trace holds both. So `trace --format hops` sends the trace through the
same `Port` class again. That adds nothing to the records and works on runs that are saved already. 646,000 packets take 0.9 s.

We feared that it could not work, since the trace does not say in which order a guest sent the packets of one instant. It does,
by accident: a process guest numbers its IP packets with one counter. Linux numbers them by connection, so a VM's order can be
wrong. Each row therefore says whether the packet ended where and when the trace has it. In a run of four streams between two
VMs, all 27,089 packets did.

## Retransmissions
They too are worked out from the trace, from sequence numbers. The CSV must now decode headers, which takes it from 0.17 to
0.32 s for those 646,000 packets, and must read from the start of the run even with `--from`. Looking back only a little would
be quicker, but would call a retransmission new after any longer outage, which is just where one looks.
