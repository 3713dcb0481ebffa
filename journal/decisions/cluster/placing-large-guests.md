# Where large guests and their copies go

This is work on top of 0.3.0 that was shelved. Its code is in commit 56b99585, and "kept" means kept there.

## The problem

Corvid's store with 70 GB did not get through four faults on 40 hosts ([moving-guests](moving-guests.md)). Every plan was made
from nothing: the row of guests was cut into as many equal loads as there were hosts, and the parts went to the hosts in
order. Losing one host shifted every later part by one, so half the cluster fetched all its guests. Each fetched pack then
stayed on its old host too, for as long as any checkpoint needed it. A few recoveries filled the disks.

The figures below are for `--set vars.megabytes=64`: a site's 30 guests have 1.8 GB of memory and 0.9 GB of files, and
their packs take 2.7 to 4 GB. The hosts had four cores, 16 GB of memory and 24 GB of disk, and copied about 100 MB/s each.

## Who takes a lost host's guests

| option | fetch | speed afterwards |
| --- | --- | --- |
| Cut the row afresh | A site or two on half the hosts | One host has two sites |
| Share the lost guests among many hosts | Little on each, but all from the one host that has the other copy | Sites are cut, which leaves 24 µs of lookahead across a 2 ms round trip. We measured a slowdown of 90, against 9. |
| Give them to the host with their second copy | None | One host has two sites |

We had meant to share them out. The second row's figure is from a run in which the planner chose that by mistake (see below).
With 40 sites on 39 hosts some host has two sites whatever is done, so the third costs no speed.

None of this is written as a rule for Corvid. The planner deals groups of guests to the hosts that hold their packs, at each
grain of the network, once with a limit on load and once without. Those plans compete with the fresh ones under one rating:
the predicted slowdown, times a surcharge for the time to restore and one for a full host. Small guests therefore get the
plans that they got before. Dealing the fresh plan's own parts in the same way gives a move that fetches least.

## Where second copies go

Scattering a host's copies over all the others would make them again soonest after a loss, since every host would send a
fortieth. But any two hosts lost together would then take both copies of something, and whoever took over would have to fetch a
whole site through its own link, 30 s here. So a host's copies stay together on one partner, and spill over to the emptiest
member only when that one is over a third full. This is by arithmetic; only the second was built.

Third copies are removed by an order that follows the repair, on the same queue as fetches. A host ignores it for a file that
it has synced as a copy in this epoch, which makes a late or doubled order harmless. With the order sent before the repair is done,
the seeded schedules fail within their first few seeds.

## What went wrong on ten real hosts

The first version ("Keep second copies by bytes, shed third ones, and move guests that outgrow their host") passed its tests
and then did two foolish things in one run.

**It moved guests for nothing, and lost 45 s.** The agents were copying a checkpoint, which slows a run three or four times,
and unevenly. That looked like slow hosts. The move swapped sites among hosts, and the slowdown was 39 after it and 40 before.
We had also assumed 300 MB/s for a fetch. Now nothing is measured while a large checkpoint is copied, the length of the last one
counts in a move's cost, and guests that are still growing move only for a large gain. Forbidding that outright would have kept
`auto` on too few hosts for the whole of the loading.

A reading in a slow run covers a few simulated milliseconds, and a plan that is fitted to it always seems to gain on it. So the
plan is now fitted to the whole spell of imbalance, and judged on the latest reading.

**After a loss it cut sites.** It still planned by the loads of that move, from the loading phase, when computing dwarfed waiting.
And it charged each host 2.5 times its guests' packs, as if the second copies had to come with them, so two sites seemed to fill
83% of a disk. Large guests are now planned by their recent loads, and second copies are charged to all disks alike.

## How full is too full

A fixed limit fails both ways. Four idle guests on one router filled their disk by our estimate, and any plan that parted them
was thousands of times slower; they ran on happily where they were. But a host that has just run out of memory must not be
followed by another of the same size. So a move pays a surcharge that rises smoothly, to 17 times when full, and a plan after
a fault treats over 85% as a last resort.

## Four faults on small disks

After those changes we could get no more real hosts, so the run of 100 GB on 40 has not been made. Instead five agents ran in network
namespaces on one busy machine, with ten groups of 30 MB: about 0.55 GB of state a host, on disks of 3 GiB. One host was paused, one
killed and restarted, one cut off and one destroyed, all in the loaded phase.

The first try failed with `workers keep dying`. The restarted host came back with all its old packs, fetched more, and had no room left
for its guests' files. Third copies go only after a restore, and the planner, which saw only what the host would need in the long run,
chose it again each time. A plan must now also fit what is free beside the packs that are there. Removing third copies first would
serve as well, but would put a round of checking in front of every restore.

The second try completed with the digest of a run without faults, and no disk held more than 2.7 GB. Its recoveries took 19, 14, 23 and
57 s. No disk had room for two sites, so the last plan cut the lost one, and the slowdown was about 35 from there on.

## What a loss still costs

Nothing is fetched now, and restoring a site takes 1.7 s on four cores. What remains is the work since the last checkpoint, repeated on a
host that has two sites. etcd's checkpoints are dear, so they come seldom. We stopped one of five local hosts, each with one core and 1.1 GB
of state, while its next checkpoint did not yet count. Three seeds lost 22, 38 and 36 s, on a busy machine, where we wanted 15.
Shorter losses need cheaper checkpoints, or a way to repeat only the lost guests.
