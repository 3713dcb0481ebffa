# Repeating only what was lost

## Problem
Every fault took all guests back to the last checkpoint, under a new plan. Checkpoints waited twenty times their cost, and that cost included copying
which slowed nothing. So one silent host cost 20 s or more, and with a kill every 8 s a run on 40 hosts kept a quarter of its speed.

## Options
All figures are single runs of `benchmarks/lost_host.py`, on eight threads of a machine whose other 24 were busy. Its load changed speeds up to twofold
between runs, so only large differences mean anything. corvid-wan had a quarter of its load (`vars.rate=250`) on four hosts of two cores.

| corvid-wan, a host silent at the worst moment | wall time lost | between checkpoints | their cost |
| --- | --- | --- | --- |
| As it was | 25.9 s | over 13 s | not measured |
| All go back, at the new pace | 17.5 s | 10 s | |
| All go back, with a checkpoint every 2 s | 13.1 s | 2.3 s | about 100% |
| Only the lost share is replayed | 8.8 s, 9.8 s | 9 s | 3 to 5%, against the same run's median speed |

Frequent checkpoints are the commit "Take a checkpoint every two seconds, whatever it costs". They lose twice: restoring 1,200 guests beside the waiting ones
takes longer than the timeout, however little is repeated. A twin on an idle host was not built, since it needs twice the hosts to cover them all.

A replay gains nothing if the lost host had the only busy guest. There the pace decides. Copying now counts only for as long as workers waited for their cores
meanwhile, one dear checkpoint puts the next off by 8 s in place of 25, and checkpoints may take a sixteenth of the time. A guest that rewrites 1 GB then
lost 8.3 and 6.9 s in place of 20.8, with checkpoints 12 s apart in place of 45, at a cost of up to 6%. At a load of 450 it lost 22 s. That guest runs faster in a rehearsal,
where it needs no permits; one that only computes loses the whole turn, and about 3 s.

| 2,560 light guests on 40 hosts, one killed every 8 s and started again | speed left |
| --- | --- |
| 0.6.0 | 26% |
| All go back, with a checkpoint every second | 48% |
| A replay, and a new plan when the host returns | 66%; 31% once workers waited for that plan's checkpoint |
| A replay, and the returned host stays idle for 15 s | 61%, on a machine that was twice as slow; the clock stood about 1 s for each kill |

## The design
**A replay is an ordinary epoch.** We first meant to go on within the epoch, as for a host without guests. The stand-in's tape would then have had to join the lost one's
in mid-segment. Now survivors keep their workers through the election, and append their segments to the new logs again. The ledger, the copies and `resume` see a rollback
that most workers finished at once.

**A new tape may begin before the checkpoint.** Packets are coded against earlier segments. Starting afresh at each checkpoint would add about a third to corvid-wan's
trace, by arithmetic. So a tape begins at its last fresh segment, and one comes at least every 64.

**Repeats are known as a set.** The order in which a worker sends depends on its rounds, so a count would not do. Each relay keeps a hash of each packet received, and hands
those to the stand-in. That drops what is in the set, and is accepted when the set is empty. A packet outside it must be due later than the clock that its receiver had heard.
Exits and watched lines are checked in the same way. This needs none of the lost host's records, of which the last are always lost with it.

**Idle time.** The survivors' outlooks admit to packets far ahead, which forbids every skip, and their agreed skips leave out events that the stand-in has yet to repeat.
It ignores both until it has caught up, and goes by one made-up outlook for all. Making one up only for the hosts that are still ahead is unsound: a packet between two survivors is then in nobody's.

**Checkpoints have numbers.** A fault can leave one taken by some workers only, after which the one bit in each packet would have been wrong.

**Rehearsals stay.** Without one, a replay would begin only after the 5 s timeout. They also still serve the runs that cannot be replayed.
A later build lost 5.2 and 5.6 s in the first table's run, and 11.4 and 14.3 s with rehearsals taken out.

## What went wrong
- The number of the committed checkpoint was never noted, so every peer refused to feed. All results were right, since the run fell back. Tests therefore bound `guests_repeated`.
- A feeder turned back to its old peer only when the stand-in's link closed. If that one's host went silent too, it never did. A seeded schedule hung on it.
- Readers took an epoch to begin where its last tape does, and so joined ports' samples at the wrong instant.

## What it costs, and what is left
For 2 GB of bulk traffic among eight hosts, relays took 17 CPU s in place of 13. Half of the difference is fresh pages, which are used again after the first checkpoint.
Over half of a relay's time there is in the kernel, for 146,000 messages.

The busiest lost worker repeats its own computing, which took about three quarters of the first time above. Cutting its guests into more workers needs a finer plan that keeps the
offsets at the share's edge. Dealing its workers out to several hosts would spare the move that follows if no host is idle. Neither was built.

## A review's tries
About twenty random scenarios on five to seven hosts mixed `when`, `last_printed`, link changes, background traffic, bulk and VMs. Each had four kills or pauses, the last
within 200 ms of the end. Five more ran through the host tree, and six lost workers while checkpoints of files were being written. All kept their digests, events and traces.

Once, in a flat network, clocks ran 1 s past a host that was cut only from its peers. A host with guests cannot be passed so, since no worker goes over 100 ms beyond any clock that it has heard. One without guests holds the clock
only by its answers to the coordinator, which this one still reached. It is not silent, and is left out when a copy to or from it fails. Half of that run's hosts had no guests; whether this one had any was not noted.
