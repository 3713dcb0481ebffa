# Route tables: finding them, sharing them out, and reading them

All figures are from one 32-core machine that was heavily loaded with other work. So they are CPU times, sizes and shares
of `perf` samples, from single runs. Every variant gave the same digest as the first design.

## Finding routes

### Problem
The first design searched the whole graph once for each destination router, and did it all again for each state of the
links. Ten cells have ten times the routers and ten times the destinations, and took 230 CPU-seconds. With 300 link
failures, corvid-wan had not finished planning when we stopped it after 543.

### Options

| option | outcome |
| --- | --- |
| A path for each flow, found on demand | The planner needs every turn beforehand to find lookaheads, so it saves no search. It was built as a way of reading routes, below. |
| Cut the graph into blocks at articulation points | Chosen. Work is each block's size times its own ways out, and a failure touches one block. |
| Share a search among destinations with the same neighbours | Would fix fat trees, which are one block, and nothing else. Not built. |
| Mend distances rather than search again | Chosen. It was meant for failures. But moving the target is just two more changes, and between twins only two distances change, so it does the row above for free. |
| Contract routers with few neighbours | Chosen later, for large sparse blocks only: see below. |

CPU-seconds for all of `simclock check`, and the size of the plan that workers get:

| scenario | whole searches | blocks, mended | plan, MB |
| --- | --- | --- | --- |
| corvid-wan | | 0.19 | |
| corvid-dc | 3.6 | 2.1 | 8.9 |
| ten cells | 230 | 2.6 | 16 |
| irregular: 80,089 routers, 129,236 links, 1,200 guests | 31 | 36 | 14 |
| corvid-wan with 300 failures | over 543 | 0.18 | |
| corvid-dc with 300 failures | | 5.8 | 36 |
| ten cells with 300 failures | | 2.5 | |
| irregular with 300 failures | | 55 | 44 |

The irregular graph is the case that gains nothing: nearly every distance changes when the target moves. We expected mending
to cost twice a fresh search there, and it cost a sixth more. What helped was a smaller graph. Routers with few neighbours
are replaced by shortcuts, only the core is searched, and the rest follow in one pass. It is used for a block that this
at least halves, which no fat tree is. Failures are still mended on the whole block.

| CPU-seconds for routes, 1,200 guests | mended | contracted |
| --- | --- | --- |
| Irregular | 38 | 15 |
| Scale-free, 40,000 routers | 27 | 6.1 |
| Torus, 100 by 100 | 5.0 | 2.2 |
| Ring of 80,000 | 6.5 | 4.3 |

Removing routers with up to 6, 10, 16 or 24 neighbours gave 14.2, 14.9, 15.5 and 15.7 s, so the limit hardly matters. The work
is done once, by the coordinator, and divides among its cores.

Two things that looked like details:
- **Only routers that a packet can reach may have choices.** A simpler scheme keeps a router in the table once it has been on
  a route. But a core router that has lost its link to a pod then routes down into other pods and up again. No packet goes that
  way, yet those turns would make every upward port shared. So each router counts the choices that lead to it.
- **A link that is down is very long, not absent.** Otherwise one block could route towards another that is cut in two, and
  a port would lead to no guest. Whether there is a route at all is a separate, small table of islands.

The planner needs to know which destinations a router never sees, and workers do not. Closing those gaps before the plan is
encoded took the irregular graph's routes from 44 MB to under 14, and from 377 MB to under 44 with failures.

Three thousand failures showed the next limit. Every version is a whole table, and every worker decoded them all: 682 MB
for the torus, and 187 MB for corvid-dc. Compressed 64 routers at a time they are 27 and 58 MB, and a worker opens only
what it needs. The search still grows with the failures: 33 and 63 CPU-seconds.

## Reading routes

### Problem
The forwarder was about 12% of the CPU, nearly all of it cache misses: a hop read four arrays and then its port.

### Options
Each was run on six workers' worth of corvid-wan and of corvid-dc: 180 guests. The figures are the forwarder's share of all
samples. The same build varied by a point or more from run to run, so compare within a row.

| corvid-wan | first design | in the port's line | apart | apart, kept cached | in the line, looking ahead |
| --- | --- | --- | --- | --- | --- |
| run 1 | 12.1% | 11.3% | | | |
| run 2 | | 11.4% | 11.9% | | |
| run 3 | | | 10.3% | 9.7% | |
| run 4 | 11.8% | | | | 10.4% |

| corvid-dc | first design | in the port's line | apart, kept cached | in the line, looking ahead |
| --- | --- | --- | --- | --- |
| run 1, the two costliest functions only | 6.2% | 3.0% | 4.3% | |
| run 2 | 11.5% | | | 8.0% |

- **In the port's line** (eb04799). A shard numbers each router's ports in a row, so rules are relative and routers that are
  wired alike share them. What is left, 16 bytes, fits in the port's own cache line. One packet's misses are then serial, so a
  round's packets take a step each in turn.
- **Apart** (cf9bb33). The same rules, reached through a small array, so that the walk never waits for a port.
- **Apart, kept cached** (008af3e). That array is touched whole every eight packets.
- **In the line, looking ahead** (459053c). Chosen: the best in corvid-dc, level in corvid-wan, and it needs no guess at the cache's size.

The wrong guess was that a round of corvid-wan holds dozens of packets, since sites are 1 ms apart. We counted 1.9. A round
is bounded by the 24 µs between two guests of one site. So the chosen design looks past the end of the round, to the next ten
packets in the heap. Packets that leave a guest cannot be foreseen, and still miss one port after another.

The gain in corvid-wan is small. What remains is the ports' own lines, the packet's, and the heap.

### In a mesh
On the irregular graph forwarding was half of all CPU time, 62 µs a packet. No two routers have the same rules there, nor
two links the same latency, so a hop missed the cache five or six times in a row. And looking ahead, made for trees,
walked a packet's whole way again at every hop, or not at all once the queue was crowded.

`build/bin/time-planning` runs all 32 workers' forwarders on one thread, so its caches are colder than a run's. In µs a
packet, side by side:

| | irregular, 75 hops | torus, 52 hops |
| --- | --- | --- |
| Before | 90 to 95 | 22 to 28 |
| Fetch ahead however crowded the queue is | 57 | 24 |
| And index long lists of rules by destination | 51 to 58 | 12 to 13 |
| And keep a link's latency and bandwidth in its port | 38 | 11 |

A whole run on 32 workers then spent about 17 µs a packet in the forwarder.

### Rules, one shared table, or a path for each flow
All three were then built on that same forwarder. The figures are the median and range of three runs, in µs a packet,
after a first pass over the same 300,000 packets.

| | corvid-dc | corvid-wan | irregular |
| --- | --- | --- | --- |
| Each worker's own rules | 2.0 (1.4 to 2.8) | 2.6 (2.0 to 4.5) | 31 (27 to 35) |
| One table for all, router by destination (8b9adbb) | 4.6 (3.1 to 5.0) | 6.9 (6.9 to 7.5) | 42 (39 to 46) |
| Each flow's path, stored on first use (e42878a) | 2.0 (1.8 to 2.3) | 5.0 (4.9 to 5.4) | 26 (24 to 36) |
| Memory that the paths add | 29 MB | 97 MB | 176 MB |

We expected the table to win on the irregular graph, as it is one read. But that read always misses, and so does turning a
port's number into the worker's own. It also takes 4 bytes for each router and guest: 38 MB for Corvid, and 3.8 GB for ten
cells. Paths may be a little quicker in a mesh, though within the noise. They lose where rules stay cached, need the rules
anyway, and grow with the connections until something evicts them. So the rules stay.

## Idle ports
Every interval in which anything happened read every port to see whether it was worth a sample. In a mostly idle run on the
k=80 tree that was 11% of the CPU. Ports now list themselves when first used in an interval.
