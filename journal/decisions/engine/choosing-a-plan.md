# Choosing a plan, and predicting it

## Problem
The planner picks how many hosts and workers to use, where to cut, and who gets the ports that several workers share.
It must do so before the run, for networks that we have never seen. Its first model knew only the guests:

- `check` predicted 0.54 for a run that took 1.31, and 4.8 for one that took 38.
- `auto` took 41 of 200 hosts for ten cells. Each count had to beat the best so far by a tenth, and the counts were a
  sixteenth apart, so it could step over the 80 that fit.
- Shared ports were dealt out by number. In a 100 by 100 torus one worker had 30.8 of the 32 shares of hops.

`build/bin/time-planning` plans for hosts that need not exist, and sends packets through every worker's forwarder on one
thread. Unless it says otherwise, a figure here is from that, with Corvid's 1,200 guests and 32 cores.

## The model
Measured runs showed three things that the first model lacked.

- **A packet costs about 15 µs, not 6.** A hop where ways meet costs several times one along a chain, so the planner
  follows a sample of routes to price each port.
- **Unevenness goes as one over the lookahead, not its root.** The first model was a barrier's: the largest of n Poisson
  counts. But pairwise clocks are random walks, stopped when one leads by the lookahead. Two of them lose half a wake-up
  in each lookahead, whatever their load.
- **Waiting for other hosts adds to the work.** We expected the two to overlap, and the slowdown to be the larger. On real
  hosts it was nearer their sum ([between-hosts](between-hosts.md)). The wait grows with the logarithm of the hosts that
  are near each other, as the slowest message decides.

The constants were fitted to these same runs, of commit `a686589`, so this shows the fit and is no test of it. Real hosts
are taken to have a round trip of 1 ms.

| run | measured | first model | now |
| --- | --- | --- | --- |
| corvid-wan, one machine | 1.31 | 0.54 | 1.1 |
| corvid-dc, one machine | 2.35 | 1.4 | 1.9 |
| corvid-wan, four local hosts | 1.69 | 0.55 | 1.3 |
| corvid-dc, four local hosts | 10.9 | 3.8 | 10 |
| corvid-wan, 4 real hosts of 8 cores | 1.52 | 0.63 | 1.6 |
| corvid-wan, 8 real hosts of 4 cores | 1.94 | 0.62 | 1.7 |
| corvid-wan, 40 of them | 2.28; 4.8 to 6.6 in a noisy hour | 0.93 | 3.2 |
| corvid-dc, 40 of them, `--window 100us` | 38 | 4.8 | 34 |

It leans low on one machine, since its packet is cheaper than that commit's 16.6 µs. Two runs that it was not fitted to, with
240 guests on six cores: the torus was predicted at 7.6 and took 6.2, and a 750-router WAN at 1.0 and took 0.85.
Ten cells on 80 real hosts of 8 cores are its worst miss: 1.3 predicted, and 2.69 and 3.26 measured. The model takes all
hosts and all cells to be alike, and among 80 the slowest host and the hottest keys are likely to count for more.

One wrong turn: counting only near peers, 16 hosts (1.86) nearly tied with 8 (1.83) for corvid-wan, and in reality they
are about half as slow again. Far hosts' stalls now count too, which gives 2.4 against 1.7.

Load is still a guess until the run is measured. With 120 guests at a fiftieth of the assumed rate, the planner's four
workers took 3.9 s against 4.8 for one, so guessing high cost no time there, though it tripled the CPU time.

## Shared ports
Hops are taken in order of slack, and their ports joined, as in Kruskal's algorithm. Each step has a price: the heaviest
clump so far, plus the cost of keeping step at that slack. The cheapest step is the cut. This is done for hosts and then
for each host's workers, so one rule replaced three thresholds, and a mesh now spans hosts that are near enough.

Our first version left out the workers' own ports. A port beside a guest then went to another worker for the sake of
balance, and the lookahead fell to that one link's. Each worker's own ports are now an anchor in the same pass.

| network | lookahead: by number | by load | by load, anchored |
| --- | --- | --- | --- |
| Irregular, 80,089 routers | 46 µs | 16 µs | 61 µs |
| WAN, 750 routers | 328 µs | 41 µs | 243 µs |
| Scale-free, 40,000 routers | 407 µs | 65 µs | 558 µs |

The middle column also had finer cuts between guests, which are now chosen as if they gave half their gap.

In the irregular graph a packet now changes worker 7.6 times, not 12.8, and the busiest worker has 1.3 shares of the hops,
not 1.85. The torus is cut at its 1 or 2 µs hops, which beats one worker doing it all: with 240 guests on six cores its
slowdown fell from 19 to 6.2, helped by that day's other gains. In the small WAN a packet changes worker more often, 7.5
times against 3.9, since light ports are used to level the guests' load.

We meant to partition meshes with METIS, and did not. Dealing clumps out in the order of their nearest guests already
left one change of worker in ten hops, and Debian has only a shared library, which every host would need.

## What no plan can mend
- **corvid-dc's 27 workers.** Eighty pods on 32 cores means three on some worker, and 27 is the fewest workers with no more.
  Their loads are level: 46 guests at most, and 44.4 on average. Cutting a pod would halve the lookahead.
- **5 ms between metros.** Offsets move latency along a path, but a cycle keeps its total, and round the ring that is 5 ms
  a host. Likewise two sites of a metro are 2 ms there and back, wherever the cuts are.
- **Ring ports on idle hosts.** A packet passes between hosts 2.3 times on the ring. Hosts with ports but no guests would
  make that once each way for the busy ones. By arithmetic it saves 15% of their CPU time, but leaves 3 ms where there
  were 5, and makes the run wait for the hosts that were passed over as slow. Not built.

## Hosts that are far apart
Each host times only the next in the cluster file, and the model took the median. With hosts in two data centres it would
then plan as if all were near. Timing every pair takes 20,000 handshakes among 200 hosts, and on our 40 real hosts the long
delays fell on all pairs alike. So the ring of measurements is only cut into sites, at round trips ten times the median.
This is tested with made-up round trips only.

## Two hundred hosts
Planning ten cells for 200 hosts takes 3 CPU-seconds, once, in the coordinator. The plan is 15 MB before it is compressed,
and a worker reads and compiles it in 0.06 s. So planning was not why a local `--hosts 200` crawled. There were two causes.
Spreading corvid-wan's 40 sites over 200 hosts cuts every site, which leaves 24 µs between hosts. And each pair of hosts
shakes hands, on a slow curve that OpenSSL chose: 100 hosts used 42 s of user time to start, and 11 s with X25519.
