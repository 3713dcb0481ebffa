# Ten times the lab, and a large store, on real hosts

## The questions

Written before any cluster was started.

1. **Does the speed hold when the work and the hosts both grow tenfold?** One cell of corvid-wan fills our 32 cores, so ten cells at full load
   say nothing here. The smallest cluster that answers it has 80 hosts of four cores and a coordinator; one cell runs on eight of the same hosts.
   The same cluster shows whether ten cells keep their digest through a lost host.
2. **How many OSDs of corvid-ceph, with 256 MB each, do 40 hosts hold, and does the run keep its digest through faults?** Six hundred hold 150 GB,
   and this machine has 40 GB of disk free. It needs 40 hosts, which can be half of the first cluster.

The hosts were shared virtual machines with 16 GB of memory and 24 GB of free ext4 each, about 2 ms apart through tunnels that use their cores.
The build was fcf8bd6d, without link-time optimisation. Each figure is of one run. All of it took 171 core-hours.

## Ten cells

| run | slowdown from second 3 to 11 | whole command, s | until saved, median s |
| --- | --- | --- | --- |
| One cell on 8 hosts | 2.72 | 36 | 0.79 |
| Ten on 80 | 5.61 | 83 | 1.11 |
| The same, with one host paused for good | 7.34 | 89 | 1.27 |

Both runs of ten cells had every reply right and one digest, over 233 million packets. The recovery took 8.8 s, and repeated 150 of 12,000 guests.

Every host had the same 150 guests, and sent as many messages as with one cell: 15,200 against 15,000. The coordinator took no measurable time. Yet the
hindmost worker spent twice as long in its guests' programs and kernel, and which host that was kept changing; the worst held the clock for 225 lines of
about 800. So the run seems to go at the pace of the slowest of 80 shared machines, and not of 8. We did not time the hosts alone to confirm it. Left to try:
a fourth worker on each host, and moving a few guests at a time.

## Ceph

**With the default window it cannot run there.** Its leaves are microseconds apart, so spread over 40 hosts it had a slowdown of 50 before any OSD had started.
We stopped it, and went on with `--window 2ms`, which is not the target's setting.

The second try added placement groups 128 at a time, and would have needed half an hour for 4,800. The example's ceph.conf now makes them at once.

The third stored all 51,200 objects, 150 GB with their copies, at a slowdown of 50 to 90. It lost its rack, and was waiting for the repair when we stopped it after 38 minutes.

| at, s | what happened | guests repeated | wall s |
| --- | --- | --- | --- |
| 20.0 | We destroyed a host | all | 20 |
| 20.0 | A sound host was left out, by [a bug](../../bugs/cluster/bug-a-repair-copied-a-growing-log.md) that is mended | 11 | 20 |
| 25.5 | We cut a host off for 20 s. The replay lost a connection, and fell back. | all | 45 |
| 40.5 on | No checkpoint fitted any more | | |
| 63.3 | A disk filled, and the run went back to 39.5 s | all | not awaited |

**What was short was disk, and only on some hosts.** Live files took about 200 GB and checkpoints 360, of 930 in all. But the fullest host had 3 GB free, and the emptiest 19.
Memory was at most 5.3 GB a host. The balancer had planned by the load of the moment, and gave hosts from 1 to 46 guests; in the second try it gave one host 99 OSDs that had not yet
started. Left to try: plans that expect guests of one kind to grow alike, and copies that go to the emptiest disks.
