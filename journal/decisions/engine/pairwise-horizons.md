# Pairwise horizons, and offsets without a solver

## Problem
Real hosts are 1 to 3 ms apart. One global round for each 100 µs of virtual time would cost a slowdown of 30 before any
guest ran. And in a fat tree every link is 1 µs long, so cutting at links gives 1 µs of lookahead: a million rounds a
simulated second.

## Lookahead
A path between pods takes 24 µs, and a packet need cross between workers only once on it. To give the cut all 24 µs, each
port runs at its own offset from the worker's clock. In general the offsets are a system of difference constraints.

| option | outcome |
| --- | --- |
| Cut at links, no offsets | 1 µs in corvid-dc, by arithmetic. Not built. |
| Solve the constraints: a binary search over Bellman-Ford | Maximises only the least lookahead. corvid-wan needs 1 ms between near sites *and* 3 ms between far ones. Not built. |
| Closed form from two distances | Chosen. 24.1 µs in corvid-dc; 1.03 ms between sites and 3.01 ms (later 5 ms) between metros in corvid-wan. |

For each port let *u* be the least time from any guest to it, and *d* the least time from it to any guest. The offset is
`a*u - (1-a)*d`. Both distances obey the triangle inequality, so no hop goes back in time as long as *a* never rises along a
route, and a hop at which *a* falls gains that fraction of the whole path. Ports fed by one worker's guests have *a* = 1,
those that feed one worker's guests have 0, and shared ones 0.5.

A first sketch had only those three weights. On paper it failed when one site is split among four workers: the site's way
out and the next site's way in are then both shared and both at 0.5, with no slack between them, so the whole network would
fall into one clump on one core. Ports shared only within one host therefore had 0.9 or 0.1. But a tenth of the 24 µs inside a
site left its workers 2.4 µs, so such a port now takes half of the gap between workers, up to a tenth of that between hosts.

A second wrong start was to call a port the sender's if all its packets come from one worker. The port before it may also
carry others' packets, bound elsewhere, and then *a* would rise. So the classes are closed over the graph of turns.

An unplanned gain: hops at one weight are only their serialisation time apart in shifted time. A packet usually crosses
them all before any other event is due, so it enters the event heap once for each stage, not once for each hop. That
settled the question of the event queue: a plain binary heap is enough.

## Skipping idle time
A worker cannot promise its own next event, since a peer may wake it. The usual answer counts packets on every channel and
skips when sent and received match, which needs either two rounds or a count for each pair.

We publish instead the latest time at which any packet sent so far is due. If every clock has passed the largest of these,
every such packet was handled before its receiver reported, whenever each report was made. So the earliest reported next
event is safe. It takes three numbers for each worker, and stale reports are harmless. The price is that clocks must creep
past the last packet before they can jump.

The jump is passed from host to host, and could overtake the news that a guest has exited. So that news is passed on with it.

## Cutting the guests
We did not use a graph partitioner. Those minimise the weight of cut edges, while our cost is set by the single shortest cut.
Single-linkage clustering optimises exactly that, and leaves the guests in a row in which any cut is cheap to price.

## Dropped packets
A drop happens on whichever worker owns the port, which depends on the plan; the records must not. A dropped packet therefore
travels on as a ghost, using no queue, and is recorded by its destination like any other.
