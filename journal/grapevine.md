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
