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

The ledger still lists every member and log. So a longer ledger is committed less often: 5 ms for each entry, up to half a
host timeout.

## The bytes
Messages were then flat, but bytes were not. On 128 hosts, ledgers and manifests were two thirds of what the coordinator
sent and received, and lists of files to read again were a fifth.

We had thought that sending only changes would not help, since every log grows between two commits. But what changes is a
length and a checksum, a seventh of a log's and a member's entries. Changes as messages of their own would have needed a
rule for a host that has missed one. So the channel does it, below the protocol: it compresses each long message against the
last two, and a new connection starts afresh.

| `benchmarks/many_hosts.py`: for each host in a simulated second | 8 hosts | 256 |
| --- | --- | --- |
| Before, KB | 55 | 208 |
| After, KB, in two tries | 56, 32 | 78, 66 |
| After, TCP segments | 436, 261 | 626, 507 |

These count everything on the wire but TCP's headers, and the guests there ping each other. What still grows is paced by
the wall clock, such as heartbeats, and 256 agents on one machine run seven or eight times slower than eight. So the bytes grow 1.4 to
2.1 times, where the target is 2.

## What a worker holds
Each held the lookahead between every two workers. It now holds those of the pairs that packets pass between.

Each also read every worker's network piece in a restore. A piece now begins with an outline, and the rest is read only by
those who take over its guests or ports. We expected that to save nine tenths, and it saves half: 3.7 ms against 7.2 for the
20 pieces of corvid-wan, just after its keys are loaded. Every host still fetches every piece. To avoid that, the outlines
would have to be in the manifest, which goes to every member at every checkpoint.
