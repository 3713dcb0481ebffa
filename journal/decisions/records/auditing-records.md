# What `verify` trusts, and how the report reads a run

## Problem
An audit that only checks checksums shows that the disk works. It should also catch our own mistakes: a packet that the
simulator lost, invented or hurried. And it should read 20 million packets a second in bounded memory.

## Choices
**Missing packets.** A packet is recorded by its receiver, so a lost one would leave no trace. The sender could record it
too, which would nearly double the times and flows on disk. Instead each sender's block has a count, and a sum of hashes of
(time, destination). A sum does not depend on order, so `verify` rebuilds it from the receivers' streams on all cores. It
costs about 10 bytes a block. It names the sender but not the packet: a sum for each interval would do better, but its
memory would grow with the run.

**Early packets.** `verify` runs its own Dijkstra on the saved topology, rather than ask the simulator's routes. It keeps
only the quickest packet between each pair of guests, and checks those at the end. The bound is exact on access links, and
uses the smallest packet on the others, so a large packet could gain a few nanoseconds a hop unseen. The tests of round
trips from inside guests cover that.

**The format.** A second reader in Python follows `docs/records.md`, and must give the same packets and digest. It was
written alongside the first, so this shows that the page is complete, not that it is easy to read.

**Damage.** A fuzzer spoils columns and then repairs the checksums, since random damage alone never gets past them. 5,000
rounds under AddressSanitizer and UndefinedBehaviorSanitizer found nothing. Every read of a column is bounds-checked, and
every decoded time is range-checked before anything is calculated with it.

## Speed
On corvid-wan from eight workers, a quarter of the time each went to two look-ups by flow: 150 guests' tables do not fit a
core's cache. Decoding a run's flow numbers first and prefetching cut the CPU time from 3.5 s to 1.9 s. On corvid-dc, 45%
of the time is the shortest paths over 256,000 links, which does not grow with the length of the run.

Timing every command on five other shapes of run (bulk TCP, much output, many files, 6,000 guests, a long idle one) found
one real gap. With 8 million lines of output, `logs` took 7.6 s of CPU, more than the run's own 2.5 s of wall time, and
`report` 4.2 s. Each line had been a string of its own, sorted and formatted by itself, though a buffered program writes a
hundred with one time. Sorting writes instead brought them to 0.6 s and 1.1 s.

`trace` and `report` read, sort and format one interval after another, each stage on all cores. Running the stages side by
side as well ("Try reading, sorting and formatting packets in a pipeline") was not kept: it doubles the memory, which is
what limits a tenfold run, and gains only on the largest runs. Two runs each, on a busy machine:

| | one after another | side by side |
| --- | --- | --- |
| `trace`, corvid-wan | 2.4 s, 540 MB | 1.5 s, 1,010 MB |
| `report`, corvid-wan | 5.2 to 5.8 s, 580 MB | 4.1 s, 980 MB |
| `trace`, one bulk flow of 7.3 million packets | 1.2 to 1.3 s | 1.2 s |
| `trace`, 1,500 s of sparse pings | 0.53 s | 0.59 s |

## Ten times the lab
Each row is on eight cores. "Cells" are Corvid's networks with 1,200 light guests each, which ping others of their cell.

| | 0.6.0 | now | by |
| --- | --- | --- | --- |
| `verify`, one cell; ten | 0.14 s; 10.3 s | 0.07 s; 0.50 s | Searching only the biconnected block in which two routers' ways meet |
| `verify`, one fat tree of 8,000 routers | 1.6 CPU s | 0.5 CPU s | One search for routers with the same neighbours. With blocks alone it took 2.2: the tree is one block, and our search is slower than Boost's. |
| `logs` of one guest of 12,000 | 0.30 s | 0.05 s | Reading only its tapes, and parsing only its part of `run.json` |
| `report`, 7.7 million packets | 1.6 s | 0.7 s | Matching round trips in 256 lots of pairs, in place of one sort and one thread |

A search that stops early was not built: it is still a square where every guest talks to all. `logs` still reads all of `run.json` to
check it and find the names, which is 0.4 s at 100,000 guests.

Each guest has four entries in the results folder. Eight threads now make and fill them, and beyond 10,000 guests one `syncfs` replaces a
sync of each. Making them gains least, with only two cores busy; the likely cause is that Linux locks `guests/` for each new folder.

## The report
Round trips could have come from TCP's acknowledgements, but a delayed acknowledgement would then look like 40 ms of
network. Pairing each packet with the last one going the other way works for any protocol, and shows queues alone.

The first chart of link use was a row of false spikes. A quiet port is sampled only when its bytes reach 1% of an
interval's capacity, so each sample looked like a burst. Small samples are now spread over the time since the last one.

The map groups routers until a few hundred dots are left: chains of pass-through routers become lines, then pods or fabrics
become dots, and a graph with neither is cut into 80 regions. Distances on the page follow hops, not latency, since 1 µs
links beside 5 ms ones would put a whole site on one pixel.

## The report's traffic
Nearly half of `report` went on copying each packet whole into its interval's batch, sorting by time, and missing the cache in a table of all pairs. Packets are now counted as they are decoded.
Only 24 bytes of each are kept, sorted by pair without branches, and matched in a small table for each guest. The page is the same, byte for byte. With 6.5 million packets of corvid-wan it takes
2.2 to 2.4 CPU seconds, where it took 3.2 to 3.3. One pass for both the audit and the traffic would save a second decoding, about a tenth, but the audit reads tape by tape and the traffic needs all in step.
A whole cell's 23 million packets take 0.95 to 1.02 s on eight cores, against 1.20 to 1.37. Ten cells were not timed again.
