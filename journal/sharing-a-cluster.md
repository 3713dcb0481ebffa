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

## The last runs

[Longer turns](turns-and-caches.md) made a run a quarter shorter. What was left was the tail: on eight hosts that were sold
as alike, runs took 56 to 123 s, and a study ends with its slowest host's second run.

| Option | Verdict |
| --- | --- |
| Move a late run to hosts that have come free | It has 7 GB to save and restore, which takes as long as it would gain. Not built. |
| Spread every run, so that all hosts end together | A metro costs twice the CPU time on a host of its own. Not built. |
| Leave a slow host idle if a fast one would end the run sooner | Built. |
| Also let hosts that each have time for part of a run take one together | Chosen. |

The study finds the earliest deadline by which its lanes can do the waiting runs, and starts only what that timetable starts
now. The first run to end shows how a run's time is spread over its virtual seconds, so the others' ends can be foreseen.
The planner says what spreading gains, so a scenario like corvid-dc never waits for a team. These lengths are from a
model of 40 hosts whose runs take 60 to 130 s, each a tenth more or less than foreseen:

| runs | if runs could be split at will | idle slow hosts | and teams |
| --- | --- | --- | --- |
| 45 | 100 | 150 | 122 |
| 60 | 137 | 189 | 167 |
| 80 | 185 | 231 | 223 |
| 100 | 225 | 271 | 253 |

So teams gain least at two runs for each host, which is the benchmark's case.

We were wrong that one machine serves all 40 coordinators at no cost. They take 3 CPU seconds each, and their records cross
the network. On 40 real hosts, the run that shared their machine took 201 s where the median was 98. Worse, it starved them:
the other runs' guests began after 8 to 15 s, not 4, and the study itself took 14 s to give a free host its next run. That
study took 239 s. The coordinators' machine now gets no guests if they need over half of it.
That has not been timed on 40 hosts since, nor has a team been seen to form in a real study.

## A host that refuses
A run needs all its hosts to start, so one full disk stopped a whole study. The study now rests any host that a refusal
blames, for twice as long each time, and so still ends if all refuse. It reads the run's own words, since only the run knows
how much room it needs. A host whose programs differ is not rested: the study might then mix two versions unnoticed.
