# A copy of the shared ports on every host

## Problem
corvid-repair has ten racks, so 40 hosts must split them. All ports between leaves and spines are then shared. Each packet went whole to a spine's host and on from there, so it took two flights
with 11 µs of lookahead each, and four relays carried every payload.

## Options
| Option | Outcome |
| --- | --- |
| The payload goes directly, and is parked until its header has been through the port's host | Still two flights. Checkpoints, drops and replays must all learn of parked payloads. Not built. |
| The relay works out the shared ports | One hand-over less, but ports are recorded and saved by workers. Not built. |
| Every worker has them, as ports that lead to it | No worker more, but four times the ports' work on each host, and a resting worker must catch up when it is wanted. Not built. |
| One more worker on each host has them all. It gets the packet if that is for its host, and otherwise a ghost | Chosen. |

Nothing is parked: in the receiver's copy, the packet is simply whole. So the format of checkpoints did not change, and drops need no word to anyone.

## What it gives
| | Before | With copies |
| --- | --- | --- |
| corvid-repair on 40 hosts: lookahead for each flight | 11 µs | 22 µs |
| Hosts that a payload visits | 3 | 2 |
| 200 guests in five racks on 20 local agents 4 ms apart, each sending 100 packets a second: slowdown | 1,230 | 178, with promises |

The last row is one run each on a machine with twice as many busy threads as cores. We did not time copies apart from promises. Ceph with 64 OSDs on eight hosts splits no rack, and gets no copies.

Each host pays for every packet's hops through the shared ports, and for a ghost of 1 to 25 bytes. The cost model counts both, and the messages, and wants a gain of a tenth.

## What had to be got right
- **A checkpoint must find each packet at the same port in every copy.** A port with one feeder lets packets run ahead, but not after a restore, so a stand-in's copy would differ from the others. Copiers never run ahead.
- **Held packets** of one port come from many pieces, and are sorted again as they are restored.
- **Ghosts are no events.** Otherwise every packet would make every host speak. They do not stamp their copier either, or its guests would wait for it to wake.

## The tree
1,200 guests in a fat tree, with a window of 1 ms, sent 7 TCP segments for each packet on 40 hosts and 109 on 120. [The tree](grapevine.md) was not used. It joins the clocks of guests' workers and ports' workers,
so that it would have crept by 12 µs however long the window. With copies only guests send to other hosts, and one pass of the tree covers a window.

Direct messages for the packets would still be 0.7 for each, by arithmetic. So ghosts, and the first 8 KB of a host's packets in each message, ride the tree. A relay keeps what it passes on like what it sends, with its way.
A direct message's clock now counts only as far as the tree's does.

| Messages between relays for each packet | 40 hosts | 120 hosts |
| --- | --- | --- |
| Pairs | 5.5 | Not counted |
| The tree | 0.24 | 0.69 |

On a quiet machine that makes 0.40 and 1.6 TCP segments for each packet, with the coordinator's and all acknowledgements. The slowdowns are 1.2 and 4.5.

On 120 hosts, three fifths of the segments that were left were the kernel's probes on 7,000 idle links. Links beyond a branch now have none, since the run waits for one only when something has been sent on it.
Their beats remain, and so do the connections.

A tree loses where hosts are milliseconds apart, since each level is a flight. The cost model does not choose it there.
