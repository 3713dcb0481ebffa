# Reading scenarios

## The problem

Every mistake must be named by file, line and cause. The reference experiment has 8,000 routers and its tenfold version
80,000, yet both should be files that a person can read, and should load in a second or so.

Timings are CPU seconds in one process, the median of five (three for yaml-cpp), on a 32-core EPYC that was busy with
other work.

## The YAML library

yaml-cpp was the first choice, since it gives a tree. But that tree does not resolve merge keys or refuse repeated keys,
and its aliases share nodes, so a `--set` on one guest would change every guest with the same anchor. We needed a tree of
our own either way, and libyaml's events are enough to build one.

| parsing a 9.5 MB scenario that lists 80,000 routers, 160,000 links and 12,000 guests | time |
| --- | --- |
| yaml-cpp 0.7, its tree alone | 3.60 s |
| libyaml 0.2.5, with our tree | 0.58 s |

The yaml-cpp figure is of `YAML::Load` alone; no loader was built on it. Aliases are copied, so their size is counted
before each copy: otherwise twenty lines could ask for terabytes.

## One way to read a value

The first plan was to expand `{{...}}` in commands, `env` and `files` only, and to write a generator script for the large
networks. Instead every value is read through one class, `Field`, which holds a node and a scope, expands templates, and
adds the place to any error. A counted guest, fabric, link or event is then just the same map read again in another scope.
That gave `vars`, per-guest start times and templated placement with no further code, and corvid-wan's 8,000 routers take
ten lines.

The worry was that reading each guest from scratch would be slow. It is not:

| whole load | time |
| --- | --- |
| `wan.yaml` | 0.020 s |
| `dc.yaml` (256,000 links) | 0.019 s |
| `ten-cells.yaml` (80,000 routers, 12,000 guests) | 0.26 s |
| the 9.5 MB file above | 1.3 s |
| the same sizes as a GML file | 1.5 s |

`check` on `dc.yaml` nevertheless took 19.5 s of wall time at first. The guess was that it worked out routes again for
each window that it compares; sharing them changed nothing (19.7 s). The time was in making five whole plans, ports and
lookaheads included, only to read their predicted slowdowns. `Planner::sketch` stops after placing the guests.

## Graph files

igraph reads both GML and GraphML, with their attributes. Its shared library also loads BLAS, LAPACK, GLPK and Fortran's
runtime, in every command and every agent. An empty program started in 1.7 ms of wall time alone, 8.6 ms with
`libigraph.so` and 4.2 ms with only libxml2 (medians of 41), so we linked igraph's archive and took just its readers.
Both were later [replaced](../../bugs/scenario/bug-input-was-misread.md).

## Choices where a file could mean two things

| written | choice | why |
| --- | --- | --- |
| `run: [a, b]` | One command, unless the first item holds a space | Flow or block style cannot decide it: tools that write YAML change the style. |
| `queue: 100`; `latency 2.5` in a graph | Refused, with the fix | Bytes or packets, seconds or milliseconds: either guess gives a run that looks fine and is wrong. |
| `network.link` and access links | They inherit `queue` and `ecn` only | An incast fills the router's port towards the guest, so its buffer should follow the default. Inheriting `loss` would triple it on a path of two routers. |
| `start` for a guest that was never killed | Refused | It is nearly always meant as a late start, which is another key. |

## Shadow's graphs

Shadow gives two hosts on one node the latency of the node's self-loop, and hosts on different nodes the shortest path,
with no self-loop in it. One router for each node cannot do both. Three ways were worked through on paper:

| model | fault |
| --- | --- |
| Half the loop on each access link, taken off the node's edges | A path through a node is too short by that node's loop. |
| A link for every pair of hosts | Exact, but 6,000 hosts need 18 million links. |
| A router for each host that shares a node, joined to the middle of the loop and the middle of each edge | Exact, [if routes always prefer the loop](../../bugs/scenario/bug-shadow-hosts-left-their-self-loop.md). Links grow as hosts times degree. |

We built the third, and a graph of one node needs only access links. Shadow's hosts also have different bandwidths up and
down, and its runs go on to `stop_time`. Both became keys of our own, `access.upload` and `end_early`, so that no part of
the simulator knows where a scenario came from.

`use_shortest_path: false` is common in published configurations, whose graphs are measured latencies between all pairs,
full of detours that beat the direct edge. A link cannot be closed to through traffic, so each edge instead costs an hour
more to the routes than to the packets, and one edge always beats two. Edges of nodes without hosts are then dropped. A
95 MB graph of 1,200 nodes, with 800 hosts on up to 400 of them, takes `check` 4.5 s.

## Shadow's folders

A Shadow process reaches its inputs by `../../../conf/x`. We first rewrote such words in `args` to point into the bundle,
which passed every test that we had written. Shadow's own Tor example showed the fault: its paths are `%include` lines
inside the template's files. Its Jetty example names one jar that looks for the rest beside itself.

| option | fault |
| --- | --- |
| Rewrite the files too | It changes the user's data, and cannot follow a path that a program puts together. |
| Work in the real folder, seen through the overlay | It fails on other hosts and under `/tmp`, and puts the folder's name in the result. |
| Send the configuration's whole folder | That may be a home folder, or hold old results. |
| Work at the same depth inside the bundle, and send what any `../` in a word or a sent text file names, with its folder if that is small | A path that is put together from nothing is still missed. |

We built the last, and treat paths into `/tmp` alike. Nothing is rewritten now. A network laid out like that Tor example, with
Debian's `tor`, an authority and six relays, had failed at its first process. It now carries a `curl` through a circuit, and
its 30 minutes take 6 s on two cores.

## What testing found

libFuzzer ran the reader 1.4 million times in ten minutes under AddressSanitizer and UBSan, and found nothing
(`tests/fuzz/fuzz-scenarios`). A file in the style of NetworkX did better: it declares a GraphML attribute twice when its values
have two types, and igraph silently kept only the first, so some edges lost their latency. Removing each attribute after
reading it did not help, because the second is dropped while the graph is built. Declarations are now numbered before
igraph sees them.

Published files did better again. Of Shadow's examples and tests, those for HTTP, nginx, iperf and etcd ran at once, but one
that must fail did not: we excused a death by the stop signal, as our own `stop` does. The Topology Zoo's syntax gave no
trouble, but its Deutsche Telekom graph has nodes with no edge, so `at: isp` was refused for having no route.
