# Sharing a cluster

## The problem

`--seeds` with `--cluster` ran one seed after another, each on the 8 of 40 hosts that made it fastest. And commands knew
nothing of each other: of four started together, three chose the same eight hosts.

## Keeping out of each other's way

| Option | Verdict |
| --- | --- |
| Read each host's load | Commands that start together all see an idle cluster. |
| A lock at one agent while a command plans | Users with different cluster files would lock different agents, and a paused command would block the rest. |
| Lock files for each machine, as for cores | It would couple unrelated clusters that share a machine, such as those of our tests. |
| Book first, and choose again if another was earlier | Chosen. |

A booking is an open connection, so it needs no clean-up and ends with its command. It forbids nothing. The agent only says
how many cores were booked before, and the planner takes those off the host's offer. Nobody waits for anybody.

On 40 four-core hosts, four corvid-wan commands at once took 32 different hosts. They took 19.7 to 25.7 s, against 19.4 s for
one alone: the late choosers get the slower hosts.

## A study's runs

We first meant to give each run the whole cluster and let bookings spread them. But every member syncs every ledger, so 40
runs on 40 members would be 1,600 connections, all syncing. Each run now gets a cluster file of its own, with one host for
guests and two spares. Three is the fewest that can lose any one.

Without the word `spares`, a run could book its neighbour's host before the neighbour did, and the last run would find all
of its three taken while a host elsewhere stood idle. The study also books before the run's process exists, so that two
studies cannot both take a host. It does so under the run's id, since otherwise the run would see that booking as a rival's.

| corvid-wan, `cpu: free`, 40 four-core hosts | Runs an hour |
| --- | --- |
| Release 0.2.0: three seeds in turn, 51 s | 211 |
| One host each: 80 seeds, 297 s | 970 |

That is 4.6 times, where we wanted 6. We had reckoned on a slowdown of 3.5 on four cores. It was 6 to 11: a packet cost
12 µs of CPU time on these hosts even alone, more with all 160 cores busy, and checkpoints then cost a further fifth. Runs
took 74 to 148 s by their host, and the last wave waits for the slowest.

We guessed 400 MB for each run's coordinator. It takes 55 MB and under 5 CPU seconds, so one machine serves all 40.
