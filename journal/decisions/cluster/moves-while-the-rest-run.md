# Moving guests while the rest run

## The problem

Every move, drain or addition ended all workers, fetched the checkpoint and restored every guest. With 250 MB a host and links of 1 Gbit/s the clock stood for 4.5 s, and that grew with the state.
So the balancer guessed 3 s for a move, and waited that long beside a host that was five times slower. A lost rack repeated all guests, and took 9.5 s.

## Options

Only the last was built. The others were judged by arithmetic.

| Option | Why not |
| --- | --- |
| Move a whole share, by a replay beside the running one | The clock would stand only for an election, at any state. But a drain then doubles one host's load, an added host gets nothing, and four hosts cannot become three equal ones. |
| The same with several small shares on each host | Each share has a relay, so every run would pay for the square of their number in messages, to make rare moves cheap. |
| Start the new plan beside the old, and switch when it has caught up | It needs twice the memory, and gains on the old one only by the difference of their speeds. |
| Only copy ahead | Every guest is still restored while the clock stands, and every worker translates its programs again. |
| Keep the processes, and give them the new plan at a checkpoint | Chosen. Any plan can follow any other, and it needs no new rule for the ledger: a move is still an epoch that starts from a checkpoint. |

So there are two mechanisms where one was hoped for. A replay must keep the plan, since survivors are not at any checkpoint, and a move exists to change it. They share the keeping of workers through an election.

## What it took

- **Ports are not kept.** A worker throws its forwarder away, and restores it from the network pieces like any new one. Only guests and the index of chunks are carried over. So all that was known to be right about restoring under another plan still holds.
- **The common heap has two parts.** Guests' host processes point into the scenario, so that stays. The plan's tables are in a second part, which forks do not get.
- **A lock for each guest,** on a byte of a shared file, makes a worker wait until the last one has ended that guest. A barrier in the agent would have hung unseen on a stopped worker.
- **A worker that is no longer needed exits by itself.** If it were killed it might hold a lock of the store of blocks, and its guests' blocks would never be freed.
- **The election begins when the ledger is proposed,** not when it is announced. That saves three rounds of syncs.
- **Reseating.** Cutting the row afresh for one host fewer shifts every boundary. In a test of 240 guests on ten hosts of four cores, a drain now moves just the 24 of that host.

## Several lost shares

Stand-ins that are replayed together hear each other while they are silent to the survivors. Five things would have gone wrong, of which the first three were found on paper.

- A survivor books all the time up to the loss for each lost worker. Fellows would have distrusted each other's promises, and crept through idle time by lookaheads. They now cut that booking off at the checkpoint.
- A packet that had ridden the host tree through a lost host would have been sent again directly, and arrived twice. A fellow now passes on what the survivors beyond it have.
- A skip needs the outlooks of all fellows, also of those that are no neighbours. So all fellows have links to each other.
- A stand-in that was done first forgot its fellows before it had told them its last clock. One test in 71 hung on that.
- If the loss came within a long skip, the least of all fellows' views of the survivors could be hours behind one lost host. Its stand-in was then accused of leaving out packets. The end of the loss now goes by the latest view.

600 drawn schedules of real relays lost up to six of seven hosts together, half of them with a tree, and gave the undisturbed histories.

## The balancer

On eight real hosts the old one had left two sound hosts during start-up. On forty it put 586 guests on one, since those that waited for others to start looked weightless.
It could take a move back, but not if any speed had changed, and it compared only slowdowns, which a start inflates. The [rules](../../../docs/internals/moves.md#when-guests-move) now ask for agreement between readings before a move, and put it on trial afterwards.

We first let any slow host trigger a move at the new, low cost. On a machine with four times as many threads as cores, local hosts then swapped guests in the run's first second. The low cost now counts only for hosts of a cluster, of which at most half are slow.

## Figures

Each is from three runs on a virtual machine of 32 cores, unless it has one value. Four such benchmarks ran side by side on their own cores and shared one disk, which stalled some syncs for seconds.
Standstills are read from `progress.jsonl`, whose lines are 0.1 s apart. The earlier figures were taken on another machine.

| Eight hosts at 1 Gbit/s: seconds for which the clock stood | 0.13.0 | 250 MB of files a host | 250 MB of memory | 1 GB of files | 1 GB of memory |
| --- | --- | --- | --- | --- | --- |
| A drain | 4.5 | 0.7; five spells of 0.3 or less; 0.9, 3.9 and 0.4 | 0.6 | 0.8 | 0.9 and 0.3 |
| An addition | 4.5 | 0.8; 0.7; 0.7 | 2.2 | 1.5 | 1.3, after 0.2 and 0.3 |
| A rack of two hosts is lost | 9.5 | 1.5; 1.8; 1.4 | 2.4 | | |

So the target of 0.5 s for a move is missed, and that of 4 s for a rack is met. A traced move on a busy machine took 0.3 s from its last checkpoint to the order to start: a third each for the checkpoint, the election and the last fetch. The rest is the restore.

| Four hosts, another five times slower in each period: slowdown | 0.13.0 | Now | Capacity allows | Target |
| --- | --- | --- | --- | --- |
| Every 30 s | 2.17 | 1.35; 1.27; 1.46 | 1.23 to 1.29 | 1.45 |
| Every 10 s | 3.65 | 2.52; 1.69; 3.30 | 1.19 to 1.27 | 1.9 |

Only the second run had its cores to itself: the hypervisor withheld 138, 1 and 33 core-seconds. In the third, saving stalled for 11 s. We infer that a move was then taken back, since guests stayed evenly spread for the next 30 s.
Three changes followed, and were not timed: a trial leaves out the time that saving takes, packs that are fetched ahead are synced at once, and a move's election does not have them checked again.

## What stands in the way

The guests that change process are restored while the clock stands. A drain spreads that over all hosts, but an added host restores a whole share. Images are opaque, so a guest that was restored early cannot be patched with its last changes.
Moving a bounded part in each of several epochs would bound each standstill, though not their sum. That was not built.
