# One lost host filled the survivors' disks in turn, and the run failed for good

**How it showed.** Six hosts with half-empty disks lost one. The next host's disk filled during the restore, it was left out,
and so on. `resume` then refused the full hosts. A pause shorter than the timeout did the same through its rehearsal.

**Causes.** Nothing in a recovery knew of room.

| cause | fix |
| --- | --- |
| Plans ignored who held which packs | A plan counts what each host must fetch. If cutting the row by load leaves a host crowded, guests are dealt to their packs. |
| Second copies went to a fixed partner | They go by room once that partner is much fuller than the emptiest member. |
| Third copies stayed for as long as the pack was needed | They are shed after the repair and a commit. A host ignores the order for a file that counts as a copy there, so a late one is harmless. |
| Restores and repairs wrote until the disk was full, which counted as the host's fault | They refuse what does not fit. The epoch then prunes and sheds, and the next is planned from what the hosts say then. |
| Half-fetched files and a crashed agent's `scratch/` stayed, and kept the host out | A failed fetch removes its part, and an agent clears both when it is next called. A host that the run itself has filled needs only 1 MiB to vote. |
| Growing logs could take the last of a disk, and a full host cannot vote | Logs stop 3 MiB short, and the next epoch puts nothing there. If that does not help, the checkpoint goes. We first had the coordinator foresee it from the stocks, which fast logs outran. |
| A host that missed the run's end kept its checkpoint and `scratch/` | An agent empties `scratch/` as it starts, and `collect` of an ended run releases the checkpoint. |
| A rehearsal kept what it fetched | It is not begun unless its plan fits beside the present guests, and what it fetched is shed when it is called off. |

Hosts send a `Stock` before each promise and twice a second. Only choices rest on it, never safety.

**Why estimates end no run.** Refusing a plan that seems too large would fail runs that fit. The planner gives the least
overfull one instead, and the run fails only when a real shortage follows a plan that already knew of the last.

**Tests.** `RoomSchedules.*`, which give the modelled disks a size; `Room.GuestsGoToTheirPacksWhenNothingElseFits`; and `tests/e2e/test_room.py`.

**Cost.** A plan that is dealt by bytes may be uneven or cut short links, and so be slow. Each refusal costs a recovery.
Third copies, which sometimes saved a run from two losses, are gone.

**On real programs.** `examples/corvid/store.yaml` with 40 groups of 4 MB and 25 requests a second a client (120 etcd members) ran on eight
agents, whose disks were cut to 1,390 MiB when they held 560 to 760. In the loaded phase one host was killed for good, one wiped, one paused for
15 s and one cut off for 15 s. It completed with the undisturbed digest and two copies, after four recoveries of 9 to 20 s. No other host was left
out, one checkpoint was dropped, and no disk held over 1,300 MiB. It has not been tried with gigabytes on each host.

A second run, on a far busier machine and with more state, lost two hosts' worth of room on disks that were by then four fifths full. It recovered from
three shortages, left no sound host out, and gave up its checkpoint. We stopped it while it was repeating, slowly, with sites cut across hosts. It showed that
shedding can kill a worker that is still restoring, which then counted as a fault, and that a returning host waited for the checkpoint that had been put off.
Both are mended.

A third, sized like the first, also met its later faults with one host gone for good and disks over four fifths full. It too lost no sound host and gave up its
checkpoint. We stopped it after 12 minutes, when it had repeated 10 of its 12 s without a difference. So of these three only the first was compared at its end. Plans that
must fit tightly cut sites, and ran 50 to 100 times slower than real time. Asking for half-empty hosts after a shortage probably makes that worse than it need be.

**Tries at breaking it.** The store was run a fourth time, on disks of 1,593 MiB that held 630 to 900, through the same four faults. It completed with the
undisturbed digest and two copies, and passed `verify`. No sound host was left out, and the checkpoint was never given up, though some new ones were dropped. It took 500 s, since
from the first kill on its plans cut sites, at a slowdown of 40 to 100 on a busy machine. With disks of 6,000 MiB, the plan after the same kill kept
sites whole, at a slowdown of about 5, and put 1,490 MiB on one host. In ten smaller runs, after a kill or a pause, one of a pack's
remaining holders was killed and wiped as soon as a copy of that pack was removed. All ten completed with the right digest.

**Tries at breaking:** `examples/corvid/store.yaml` with 25 groups, 8 MB in each and 50 requests a second from each client: 150 guests on eight agents in their own
namespaces. The fabrics' links had 250 µs of latency, because with their own the busy machine ran the spread plan 100 times slower than real time. Each disk had
1,695 MiB, twice the mean that an undisturbed run used at 12 s, and they were 44% full at the first fault. Under load, one agent was killed at 9 s, another was wiped at
11 s, a third was paused for 20 s at 13 s, and two were cut off for 20 s at 15 s. The fullest disk that was sampled was at 86%. The run ended with the undisturbed digest,
four recoveries, eight members, two copies and no warning, and passed `verify`. It was run once, and not at the example's full size.

A model-run tester repeated that twice for 0.6.0, on disks of 1,634 MiB that were 18% and 49% full at the first fault. The pause stopped only the agent. Both runs ended
with the undisturbed digest and two copies, and passed `verify`. But both ran out of room, gave up their checkpoint and repeated from the start, which took 83 and 74 s. We
did not find out whether the smaller disks or this release's changes made that difference.

**One partner took all the copies.** A repair judged which hosts had room only once, so the farthest host got copies until 8 MiB were left, and then had no room for the next checkpoint.
Replays made that common, since they leave two hosts' packs on one. Room is now judged after each file: `test_a_lost_hosts_copies_do_not_all_go_to_one_disk`.
