# Fetching ahead of the packets

## Problem
corvid-wan cost 15 to 16.6 µs of CPU a packet on a quiet machine, and needed about 13. A quarter of all samples sat on
some thirty loads and prefetches, each a cache miss. We guessed that hiding those would save a quarter. The changes that we kept
add up to about a tenth, and most of what we tried saved nothing. On a quiet machine the whole command's CPU time, which
includes start-up and spinning, fell by less: from 16.6 µs a packet to about 16.

## Seeing 1% on a noisy machine
Whole runs of one build differed by 10% or more, so at first we could not tell a gain from luck. What worked was to switch
between the variants inside one run, at every 100 ms of virtual time, and to compare the workers' CPU time in each interval
with that in its neighbours. Three runs of ten seconds give ±0.3 to ±1%. That is sound only because no variant changes the
digest. Unless it says otherwise, a figure here is from that method, on a 32-thread machine with other work on it.

It also gave prices. Forty useless prefetches in each grant cost 6.4%, or 15 ns a line, though nothing waits for them. So
did 1,000 dependent additions. Leaving out the programs' learnt working sets cost 11%.

## What a prefetch costs
A burst of prefetches, then 840 ns of computing, over 128 MB:

| lines in the burst | 4 | 32 | 64 | 128 |
| --- | --- | --- | --- | --- |
| added ns, small pages, one thread | 210 | 260 | 420 | 800 |
| huge pages, one thread | 20 | 45 | 110 | 230 |
| huge pages, 30 threads | 45 | 75 | 230 | 810 |

A prefetch that misses the TLB stops the core for the page walk. That explains why [earlier
prefetches](cold-connections.md) only moved the samples onto themselves. On huge pages a short burst is nearly free.

## Huge pages
| on huge pages | CPU a packet, whole runs | memory |
| --- | --- | --- |
| nothing | 17.1, 19.4, 17.2 µs | 7.1 GB |
| the worker's heap, and 2 MB of each arena | 16.4 µs | 8.9 GB |
| those, and the programs' heaps | 16.2, 16.9, 15.3 µs | 15.5 GB |

The last is 7 MB a guest, where we may have 1 MB. So only the arenas are on them: the first 644 KiB of each lie side by
side, three guests to a page, and go huge once a third is used (`6a3d269`). That costs 0.3 GB. The worker's own heap alone
gained nothing, and the host refused huge pages for its code.

## Tried
| change | CPU | kept |
| --- | --- | --- |
| A scout takes the next packets through guest, index, connection and socket, one link in each grant (`0743853`) | −2.6% | yes |
| When epoll reports a file, fetch three lines at each register that the program held at its last read | −2.0% | yes |
| The same with 8 and 12 lines | −1.1%, −0.2% | no |
| Fetch the working set before the call ends, instead of after | −1.0% | yes |
| Order the working set so that the page walks of each level start together, and name one line of code for each line of page tables | −2.3% | yes |
| Either of those alone; the list in order of address | −0.8%, −0.1%; +1.2% | no |
| Walk a batch's ways side by side, against not at all | −2.4% | yes |
| The same in a stage of only 25 ports | +1.3% | no |
| Fetch the third spare packet block | −2%, roughly | yes |
| Call a guest cold after 3 other grants, not 8 | −1%, roughly | 4 |
| Fetch the kernel of the next guest whose timer is due | +1%, roughly | no |
| Fetch two levels down the event heap | +1%, roughly | no |
| Shorter lists for grants that wake no thread, one timer beside the heap, and rings read in two passes (`fef6932`) | 0.1% ± 0.3 together | no |
| Keep the lines seen in 1, 3 or 5 traces of eight, not 2 | +3.8%, +1.0%, +4.4% | no |
| Those seen in 3 of 24, or the private code around rewritten calls as well | −0.8%, −0.7% | no: lessons would take three times as long, and the second is too little |
| No code at all in the working set | +2.3% | no |
| Every code line in the working set | +5.5% | no |
| Working-set lines fetched only into L2, or as non-temporal | +3.9%, +3.6% | no |
| Link-time optimisation (whole runs, quiet machine) | 14.4 to 15.1 µs, against 14.0 to 16.0 | no |

The rough figures come from a busy hour, with errors of 1% or more; two sets of runs agreed in sign.

Running the outbound and shared ports once for each showing of the clock (`c05d159`) gives batches of six to eight packets
where there was one. We did not time it alone. Nor did we time alone the rest after a lesson that taught little, which
leaves two or three of the five lessons in a Corvid run; each holds up all workers for about 80 ms.

## A wrong guess about branches
Fifteen copies of Redis lie at fifteen addresses, so we expected each to wake with a cold branch predictor, and planned to
choose addresses that collide in it. A test of 2,000 taken branches in 32 copies showed that they already do: a branch
costs 1.0 ns when the copies are a multiple of 2 MB apart, and 12.6 ns otherwise. Slots must stay so aligned.

## What is left
By our estimate, about 300 cache lines for each packet, at 15 ns, over half of them the programs' own. Only longer grants would let a
guest use a line twice, and a site's guests are 20 µs apart.
