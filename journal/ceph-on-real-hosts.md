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
