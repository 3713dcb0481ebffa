# Horizons, room and recovery on forty hosts

## The question

Written before a cluster was started. **Do 0.17.0's horizons, its accounts of room and its recoveries hold on 40 real hosts?**
corvid-store must keep its digest through a lost host, a lost rack, pauses, partitions and full disks, and a scenario full of `when` and `after` must have the digest that it has on one core.

One machine cannot answer it. Its hosts are no time apart, share one disk and one page cache, and never lose an unsynced write.
Forty is the size that the brief names, and [the last run of that size](corvid-store-on-forty-hosts.md) met no pause and no full disk.

## The hosts

They were shared virtual machines of two cores and 8 GB of disk, in five racks, at least 2 ms apart. The last one also ran the commands. They were held for 32 minutes, which is 42 core-hours.
The command was `run store.yaml --set vars.megabytes=8 --seed 2701 --placement spread`. Each figure is from one run, and such hosts differ in speed.

## The answer

**Results hold. Speed does not hold once room is short.** All three runs of corvid-store that were let end had the digest 2760aa74…, and the two that met faults passed `verify`.

| Run | Wall s | Recoveries |
| --- | --- | --- |
| Undisturbed | 209 | None |
| Attached, through the faults below | 384 | 6 |
| Detached with `--disk 1200MB`, then stopped and resumed with room | 657 | 5 |

| Fault in the attached run | Wall s lost | Guests repeated |
| --- | --- | --- |
| A host lost power | 5.0 | 30 |
| A host was paused for 2 s | No recovery | |
| A host was paused for 12 s | 6.5 | 30 |
| All that one host sent was lost | 7.4 | 30 |
| A host's disk was filled to the last byte | 11.5 | 30 |
| A rack of eight lost power | 24.7 | 240 |
| A rack's disks were filled until 100 MB were left | 33.8 | All |

The third run met the loss of its coordinator, a split into three sides with no majority, and a rack's loss. After the `resume`, one host was drained in 24 s and added again, and a whole rack was drained by SIGTERM and came back.

Twelve drawn scenarios of 80 or 200 guests ran two at a time under drawn faults of hosts and racks. Each had 4 to 30 events, most of them with a `when`, and some had chains of `after`.
Each kept the digest and the events of a run on one core, and its guests' own clocks showed every `after` and every `exec` with a `when` on time. A run whose 200 guests wrote 6 GB under `--disk 800MB` kept its digest too.

## What did not hold

**A move for room made corvid-store over 25 times slower, and gained no room.** The metros load one after another. Under `--disk 1200MB`, the first ones looked crowded beside the others, and at 2.2 s their sites were dealt over all the hosts.
The slowdown went from about 40 to over 1,000, and the next 0.3 virtual seconds took 260 s, with faults among them. Hosts then passed the limit twice, probably since each fetched whole packs of many workers.
Under `--disk 1600MB` and with no fault, there were two such moves and a slowdown of 60 to 100. `resume` with a larger limit made the sites whole again at once.

This is not mended. The planner drops every plan that leaves a disk over 70% full for a checkpoint if another does not, whatever the price, because [a fast plan once kept a disk full](../../bugs/engine/bug-a-fast-plan-kept-a-disk-full.md).
Raising that mark would only have put the move off. Left to try: expecting guests of one group to grow alike, and counting the packs that a parted plan fetches later.

## The same on the mended code

Written before a second cluster was started. **Does corvid-store still keep its digest through a lost host, now that room, packs, ledgers and stand-ins have changed, and how much room does it take?**

**It does.** Forty fresh machines of the same kind ran a9c5371d for 12 minutes, which is 16 core-hours. The digest was 9946d60c… both undisturbed and through a host's power loss at 9.9 s, and the second run passed `verify`.
It differs from 0.17.0's, as the changes to TCP would have it. The recovery took 15.7 s, and repeated 30 guests.

The runs took 304 s undisturbed and 307 s with the loss, against 209 s for 0.17.0 on the first cluster. In both, the balancer moved guests for speed, and in the undisturbed one it then moved them for room. 0.17.0 had made no move.
The machines were other ones, and 0.17.0 did not run on them, so we cannot say how much of that is the code's.

Sampled every 2 s in the undisturbed run, a host held 1.1 to 2.0 GB at its peak. The peaks add up to about 57 GB, for 4.8 GB of values. 0.15.0 had taken 86 GB.
