# A large store through faults, on real hosts

## The question

Written before the cluster was started. **Does corvid-ceph with 600 OSDs and 150 GB end with the undisturbed digest, through a power loss, a partition and a
destroyed host?** [The first try](ten-times-on-real-hosts.md#ceph) filled some of its disks. This machine has 40 GB of disk free, and the run needs about 560,
which takes 40 hosts and a coordinator. The same hosts make the undisturbed run afterwards.

On one machine, 64 OSDs on eight agents with half-full disks kept the digest of a run on one host, through a crash, a partition and a host lost for good.
Each was a replay of one host's guests, and took 1.0, 5.1 and 1.5 s.

## What the second try found

We stopped it after 17 minutes, at a slowdown of 200, and gave the hosts back. All were half idle, and four held the clock in turn. Those four had the ports between the racks, one spine's each.
A window lets guests run ahead, but not ports, and a worker has one clock for both. So each of the four waited for the other three in every 11 µs, for a round trip of 2 ms.

| option | result |
| --- | --- |
| All shared ports on one host | Not built: 150 GB would pass through one relay. |
| A second clock for each worker | Not built: it changes every round, and the relay's messages. |
| **A worker without guests for each host's shared ports** | Only the planner changes. On nine local hosts, 36 guests took 1.6 s for 3.3, and 15,000 messages for 43,000. |

The third try asks the same question with that plan.

It ran five times as fast, until the balancer's move put all four spines' ports on one host: beside busy guests, their load looked like nothing. We mended that, and began again.
A run takes over half an hour, so the one with faults gets 40 more hosts at the same time, which costs the same core-hours. All 80 then answer one more question:
**are ten cells slow because the slowest of 80 hosts is slow?** Ten separate cells at once, each on eight of the same hosts, would show it.

## The answer

**Yes.** Both runs ended after 110.39 virtual seconds with the digest ce7710ae…, over 235 million packets. Ceph healed in 30.2 s, all 51,200 objects were read back, and both passed `verify`.
The build had 90479863's planner on an earlier engine, without link-time optimisation. The flags were:

```sh
--placement spread --window 2ms --set vars.osds=600 --set vars.megabytes=256 --set vars.clients=40 --set guests.osd.workdir=/tmp/osd \
--set 'guests.osd.host="{{index % 10 * 4 + index / 150}}"' --set 'guests.writer.host="{{index}}"' --set 'guests.reader.host="{{index}}"'
```

Four of them differ from the target's defaults:

- The window, since the hosts are 2 ms apart.
- Forty clients in place of four. They store the same bytes, and turned out to need the same virtual time.
- The working folder keeps the OSDs' 150 GB out of the results, for which no disk had room.
- The pins. Without them, the balancer gave hosts from 3 to 35 guests.

| at, s | fault | guests repeated | recovery, s |
| --- | --- | --- | --- |
| 17.6 | A host lost power, and its unsynced writes | 17 | 5.3 |
| 22.0 | That host was destroyed. An empty one took its place a minute later. | 17 | 7.9 |
| 46.5 | With all 150 GB stored, another was cut off for 20 s | 17 | 9.3 |

The undisturbed run took 2,762 s, and the other 3,071 on other hosts, so 11% more. Recoveries and the moves after them took about 90 s of that. Both spent 70% of their time waiting for other hosts.

Two more changes were in these runs. Neither was timed by itself.

- **A plan is judged by a reading that it was not made from.** At a slowdown of 60 a reading covers 16 ms, in which a few OSDs have all the work. That stopped the moves during start-up, but the plan
  that it did make was as uneven as before. Left to try: drawing each guest's load towards its group's mean.
- **Guests move for room while a checkpoint still fits.** It did so once in the run with faults, after one host had taken a second share.

## Ten cells

This build was 90479863. Ten cells had a loaded slowdown of 11.4 on the 80 hosts, with every reply right. Ten separate cells at once, on eight of those hosts each, had 3.40, 3.44, 3.49, 3.93, 4.04, 4.16, 4.64, 4.80 and 8.51.
The tenth had not ended when we last looked, after about 105 s, and we did not find out why.

So ten cells were 2.8 times as slow as the middle cell, but at most 1.3 times as slow as the slowest. **The slowest hosts explain most of the loss,** and the balancer does not route round them.
The earlier cluster gave 5.6; we did not run that build on these hosts, so a loss in our own code is not ruled out.

On three groups of eight hosts, one pair each, corvid-wan's loaded slowdowns were 3.52, 4.85 and 5.09 in 0.6.0, and 3.07, 4.67 and 3.77 now.

The two clusters took 439 core-hours. Half of the second stood nearly idle for a quarter of an hour, while the other half finished.
