# Hosts that exchange no packets

## Problem
Every host told every other its clocks at least ten times a simulated second, even if no packet ever passed between
them. It had to: a silent host must stop all others within 100 ms, news of an exit must reach all, and a skip needs every outlook.

## Options
| option | outcome |
| --- | --- |
| Let the coordinator gather and hand out the least clock | Flat for the hosts, but puts the coordinator on the path of every grant. Not built. |
| Trust a chain of neighbours to stop each other | A host 30 links away could lead by 3 s. Not built. |
| A binary tree, in which each host tells each branch one state for its whole side | Chosen. |

The least clock and the joined outlook of several shards can stand in for each of them, so workers needed no change.
Clocks are passed on at fixed marks, 50 ms apart. Passing them on after a stride would add up to a stride of lag at each
hop, and a deep tree would stop.

## Measurements
A ring of 20 ms links, with a host at each router and a guest on it that wakes every 50 ms. Local agents.

| messages from each host in a simulated second | 8 hosts | 32 | 256 |
| --- | --- | --- | --- |
| All to all | 276 | 933 | not run |
| The tree | 189 | 224 | 212 |

The ledger still lists every member and log. Sending only its changes would not help, since every log grows between two
commits. So a longer ledger is committed less often: 5 ms for each entry, up to half a host timeout.

## Flat networks
Where any guest is as far from any other, every pair of hosts could exchange packets, so all told each other their clocks two or
three times in each lookahead. That was what limited such a network: of 522,000 messages among 32 hosts, at most 36,000 had a packet.

| option | outcome |
| --- | --- |
| Forward everything along the rows and columns of a grid | By arithmetic, a gain of only 1.6 times at 40 hosts, and each packet is relayed twice. Not built. |
| Give the hub's ports to a few hosts, so that the plan is sparse | Those hosts carry all the traffic, and the lookahead falls to a third. Not built. |
| Packets go directly, and a host shows its clock once they are acknowledged | Doubles their messages, and adds a round trip. Not built. |
| Packets go directly, and a waybill in the tree tells the receiver to wait for them | Chosen. |

A direct message still carries its sender's clocks, so a busy pair does not wait for the tree. The tree takes up to six flights
where a direct message takes one. So the planner uses it only where it expects twice the speed: from about 16 hosts on one
machine, and not for 32 hosts that are 2 ms apart.

Replaying a lost host needed three rules. A waybill names a message by its sender's clock first, since a stand-in's count begins
again, and a count of packets would be met by the wrong ones. A stand-in's messages settle no waybill until it is past the loss.
And each host keeps the latest waybill of each pair that it has passed on, since the lost host may have been on its way.

[Another entry](../../releases/figures-of-parts.md#large-runs) has the figures. Each pair still has a connection, and a beat on it in each host timeout.

Bulk traffic is another matter. With 16 pairs across a fat tree on eight hosts, the relays took 6 CPU seconds for each GB: 57% in
Linux, 25% in TLS and the rest in our code. A lookahead of 24 µs leaves a message only 11 KB, so the cost is that of the messages.
Nothing was changed for it.
