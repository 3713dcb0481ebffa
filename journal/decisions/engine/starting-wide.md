# Starting wide, and moving to fewer cores

## Problem
The first plan took every guest for a Corvid client. So sixteen bulk senders got one worker, and a mesh of 250 got eight.
The balancer could not help the first: a checkpoint needs a multiple of 100 ms, and the copies may be over by then. And it
never moved to fewer workers, since it asked that the busiest worker be relieved.

## What the width is worth
Seconds for the whole command, in single runs on ten cores, with the count forced and a spin of 20 ms.

| Scenario | 1 worker | Up to 3 | Up to 9 |
| --- | --- | --- | --- |
| Sixteen pairs copy 100 MB each | 4.8 | 2.7 | 1.3 |
| Corvid's `small.yaml` | 2.8 | 1.3 | 0.76 |
| The Redis Cluster example | 4.5 | 3.8 | 3.7 |
| 100 guests that gossip every 100 ms | 0.81 | 0.94 | 1.06 |
| `hello.yaml` | 0.34 | 0.41 | 0.37 |

Too few cost up to 3.8 times, and too many 1.3. We had expected Ceph to gain most, but with ten OSDs nine workers were
only a tenth faster than one: its guests seldom compute in the same 24 µs.

## Decision
Sixteen guests or more on one host start on up to sixteen workers. Tight cuts use only cores that are quiet, which takes
12 to 24 ms of `/proc/stat` to find.

Trying a plan and comparing slowdowns was not built, since Ceph's phases differ a hundredfold. The balancer compares the
wall time with the work done in the same span, which is what one core would take. It sums the difference, so that bursts
count against lulls, and moves once the sum has paid for a move.

Our first measure of work was too high for gossip, which never moved. It allowed 8 µs a packet outside the guests, and
that let the empty rounds of ten workers count as work. The allowance is now the plan's own price of the hops.

| Single runs on ten cores, in seconds | Before | After | `--cores 1` |
| --- | --- | --- | --- |
| Sixteen bulk pairs | 2.4 | 0.91 | |
| Gossip, with a busy loop on every core | Stopped at 7 | 4.0 | 3.8 |
| Gossip, when those loops start after half a second | Stopped at 11 | 4.9 | About 3.8 |

On quiet cores gossip still loses: 480 virtual seconds took 7.4 s against 5.6 s on one core, and it moved only after 2 s.

## A core for the relay
The shelved work's [bound for hosts with a relay](turns-and-caches.md) is back, so five sites on four cores get three workers.
On eight local hosts and 32 quiet cores, corvid-wan's loaded slowdown was 1.8 in 0.6.0, 1.43 with five workers each, and 1.28
with three. These are single runs of four loaded seconds.

On one host, waking a sleeper after a half or three quarters of the lookahead, not a quarter, gained nothing: the whole
command took 8.9 and 9.0 s against 8.0.

## Not built
- **Splitting only a hot site.** The cost model has one lookahead for a host, so it prices such a cut as if all sites had
  it. By Poisson arithmetic four workers would make corvid-store's hottest site 1.7 times as fast. It needs a model and a
  placing of shared ports in two levels. The core scheduler already lets such partners keep their cores.
- **Moves without a checkpoint,** and [turns that keep caches warm](turns-and-caches.md).
