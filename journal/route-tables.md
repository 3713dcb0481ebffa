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
| A path for each flow, found on demand | The planner needs every turn beforehand to find lookaheads. Not built. |
| Cut the graph into blocks at articulation points | Chosen. Work is each block's size times its own ways out, and a failure touches one block. |
| Share a search among destinations with the same neighbours | Would fix fat trees, which are one block, and nothing else. Not built. |
| Mend distances rather than search again | Chosen. It was meant for failures. But moving the target is just two more changes, and between twins only two distances change, so it does the row above for free. |
| Contract chains | After blocks, chains are a small part of Corvid. Not built. |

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
to cost twice a fresh search there, and it costs a sixth more, so there is no second method for such graphs. The work divides
among the cores.

Two things that looked like details:
- **Only routers that a packet can reach may have choices.** A simpler scheme keeps a router in the table once it has been on
  a route. But a core router that has lost its link to a pod then routes down into other pods and up again. No packet goes that
  way, yet those turns would make every upward port shared. So each router counts the choices that lead to it.
- **A link that is down is very long, not absent.** Otherwise one block could route towards another that is cut in two, and
  a port would lead to no guest. Whether there is a route at all is a separate, small table of islands.

The planner needs to know which destinations a router never sees, and workers do not. Closing those gaps before the plan is
encoded took the irregular graph's routes from 44 MB to under 14, and from 377 MB to under 44 with failures.

## A mesh is one clump
Shared ports are cut only where a hop offers an eighth of the gap between workers' guests. In the irregular graph, links are
far shorter than that gap, so one worker got nearly all the shared ports, and with them most hops of every packet.

Such a clump is now cut more finely, and the pieces are dealt out in the order of their nearest guests. With 180 guests on six
workers and four cores:

| | busiest worker, CPU-s | the other five |
| --- | --- | --- |
| One clump | 8.3 | 1.3 to 1.5 |
| Spread | 5.6 | 3.8 to 5.5 |

That is a real trade: the total doubles, since workers keep step more often and here had to sleep to do it. We took it because
one worker's share grows with the whole run's traffic. With 1,200 guests and 32 workers the lookahead falls from 109 µs to 46.
A mesh still stays on one host.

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
- **A cache of each flow's path** would need one miss whatever the topology, but about 64 bytes for each direction and stage
  of each connection, against an aim of 1 KB for all that a connection holds. Not built.

The wrong guess was that a round of corvid-wan holds dozens of packets, since sites are 1 ms apart. We counted 1.9. A round
is bounded by the 24 µs between two guests of one site. So the chosen design looks past the end of the round, to the next ten
packets in the heap. Packets that leave a guest cannot be foreseen, and still miss one port after another.

The gain in corvid-wan is small. What remains is the ports' own lines, the packet's, and the heap.

## Idle ports
Every interval in which anything happened read every port to see whether it was worth a sample. In a mostly idle run on the
k=80 tree that was 11% of the CPU. Ports now list themselves when first used in an interval.
