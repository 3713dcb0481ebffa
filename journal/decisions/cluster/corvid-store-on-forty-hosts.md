# corvid-store on forty hosts

## The questions

Written before a cluster was started. **Where does the time of corvid-store go on 40 real hosts of two cores, now that guests move while the rest run, and what does a lost host or rack cost there?**
0.15.0 took 480 s against a limit of 42. One machine cannot answer it: its hosts are equally fast, no time apart, and share one disk. The size is the one that the target names.

**Does corvid-wan on eight real hosts, of which one is three times slower, come within 1.3 times of what their capacity allows?** [The last try](the-balancer-on-real-hosts.md) missed that.

## The hosts

They were shared virtual machines in five racks, at least 1.1 ms apart, with the coordinator on one more. The command was `run store.yaml --set vars.megabytes=8 --seed 2701 --placement spread`.
The hosts differed in speed by a factor of two, and in most minutes a hypervisor left several of them half of their speed or less. So one build's runs differ by as much as two builds do.
Every run that reached its end had the digest 987aff6a….

## The answer

**The run is about 1.3 times faster than with 0.15.0, and the target of 1.5 is missed.** The gain is that it no longer moves guests for nothing. These are all the undisturbed runs, in their order.

| Build | The whole command, s | Moves | For which the clock stood, s |
| --- | --- | --- | --- |
| 299ab9cb, before this work | 286 | 1 | 6 |
| 0.15.0 | 229 | 1 | 7 |
| A first draft of the balancer | 246 | 1, from a host that had a third of its speed | 5 |
| 0.15.0 | 381 | 5 | 82 |
| d577ea84 | 200 | None | |
| 0.15.0 | 279 | 1 | 10 |
| 0.15.0 | 293 | 3 | 19 |
| 6c5fb6be, which landed | 231 | None | |

0.15.0's median is 286 s, and the mean of the last two builds is 215. A third pair was given up for a second run with faults.

## Where the time goes

This is the run of 6c5fb6be.

| | Starting | Loading | Quiet | Loaded | Saving the results | The whole run |
| --- | --- | --- | --- | --- | --- | --- |
| Virtual s | 1.9 | 1.6 | 4.5 | 10.2 | 0.0 | 18.2 |
| Wall s | 16.3 | 66.6 | 22.5 | 123.8 | 1.5 | 230.7 |
| Slowdown | 8.82 | 40.39 | 4.99 | 12.15 |  | 12.68 |
| The limit, s | 1.4 | 5.3 | 0.7 | 17.9 | 0.4 | 25.2 |
| Half of the workers done, s | 2.5 | 10.3 | 1.3 | 29.6 | 0.5 | 43.9 |
| 90% done, s | 3.5 | 13.7 | 2.0 | 54.4 | 0.5 | 71.7 |
| The last done, s | 3.9 | 17.7 | 2.5 | 107.0 | 0.6 | 127.7 |
| Workers: computing | 16% | 13% | 5% | 25% | 3% | 19% |
| Workers: forwarding packets | 1% | 1% | 1% | 2% | 1% | 2% |
| Workers: writing records and checkpoints | 1% | 1% | 0% | 2% | 51% | 2% |
| Workers: waiting for their own host's | 0% | 0% | 0% | 0% | 0% | 0% |
| Workers: waiting for other hosts' workers | 82% | 84% | 93% | 71% | 45% | 77% |
| Workers: waiting for the coordinator | 0% | 0% | 0% | 0% | 0% | 0% |
| Cores: agents sending, hashing and copying | 6% | 5% | 6% | 7% | 7% | 6% |
| Cores: waiting for a disk | 0% | 0% | 0% | 0% | 1% | 0% |
| Cores: stolen by a hypervisor | 5% | 2% | 3% | 3% | 4% | 3% |
| The clock waited for | other_hosts 40%, programs 25%, kernel 10%, starting 8% | programs 58%, kernel 19%, network 7%, pricing 6% | other_hosts 71%, programs 12%, kernel 7%, network 6% | programs 58%, kernel 17%, other_hosts 9%, network 7% | finishing 91%, other_hosts 5%, programs 2%, kernel 1% | programs 51%, kernel 16%, other_hosts 16%, network 7% |
| Why the last worker was last | Waiting for others | Waiting for others | Waiting for others | More work, on host0 | Waiting for others | More work, on host0 |

The limit is the workers' measured work, shared perfectly among the 80 cores.

## What stands in the way

**One site's work bounds the run, and a site cannot use more than one core of such a host.** The limit assumes that work divides freely, but a site's guests are 24 µs apart.

- **Loaded.** The keys are skewed, so the first site has three and a half times the median's work. Its worker was busy for 107 s of the 124. It was on a host of middling speed, and the fastest host might have done it in two thirds of that.
  The balancer cannot see this, since it takes hosts within 70% of the usual pace to be equal.
- **Loading.** The eight metros load one after another in virtual time, so five hosts work at a time. The clock waited for guests' programs and kernels for 77% of the phase.
- **Quiet.** Each step of 1 ms waits for the slowest message among a metro's five hosts. The slowdown was 3.0 to 9.3, and followed the hosts' state and not the build. We did not change the rule for horizons.

So 107 s under load, about 50 in loading and 20 in the idle times remain with any plan that keeps each site on its host. That is about 180 s, where the target asks for 190, and checkpoints and starting up come on top of it.

**A second worker on each host does not help.** With the balancer off, we forced every site into two workers, and ran the first 11 s.

| Wall s | Starting | Loading | Quiet | 3 s of load |
| --- | --- | --- | --- | --- |
| One worker | 14.8 | 62.4 | 26.3 | 31.9 |
| Two workers | 18.5 | 69.8 | 25.9 | 49.1 |

The relay, the agent and the network's tunnel need over half of a core. Whenever they take one worker's core, the other waits too. We had guessed a gain of 1.6 in loading. The switch was one line in a scratch build, and is not in the history.

## The balancer

The [rules](../../../docs/internals/moves.md#for-speed) changed in these steps. They were not timed one by one on forty hosts, where the noise is larger than any of them.

| Step | What real hosts showed |
| --- | --- |
| [Each plan keeps its own savings, for half a virtual second](../../bugs/cluster/bug-a-move-for-a-burst-that-was-over.md) | The move in the loading phase was gone. |
| Keeping only one such plan | A poor plan that had saved a little for long kept a good one out. corvid-wan moved after 30 s of load. Four are kept now. |
| Fading savings by a quarter at each reading without a gain, as before | They never reached the cost, and corvid-wan moved after 40 to 60 s of load. Fading by the move's cost, and [counting the others' waits](../../bugs/cluster/bug-a-slow-host-at-the-start-split-sites.md), moved it during its start. |
| [Exchanging sites](../../bugs/cluster/bug-a-slower-host-kept-a-busy-site.md) between any two hosts | In the model it moved guests for noise. It is now only from a weaker host to a stronger one. |
| [Keeping an emptied straggler empty](../../bugs/cluster/bug-a-move-gave-guests-back-to-a-straggler.md) | See the next table. |

Two busy loops ran on each core of the host with the second busiest site:

| Build | The whole command, s | Moves |
| --- | --- | --- |
| 299ab9cb | 286 | It emptied the host after 57 s. A move for room gave it a site again. |
| 0.15.0 | 339 | It emptied the host after 55 s, and made two moves for room. |
| A draft of 463e83ff, while four other hosts were as slow | 347 | It emptied the host after 13 s, and a second move gave it a site again. |
| d577ea84 | 254 | It emptied the host after 12 s. A late move gave it a site again, which 6c5fb6be forbids. That build was not run so. |

Once guests hold their data, a move stands the clock still for 5 to 13 s. The balancer reckons 5 to 8.

## Faults

The run was detached. One host lost power, and then the coordinator's host did, each for 20 s. Then a rack of eight was cut off for a minute.

| The clock made no progress, s | One host | The coordinator's host | A rack | The whole command |
| --- | --- | --- | --- | --- |
| 0.15.0 | 8.7 | 24 | 40 | 436 |
| A first draft of the balancer | 10.4 | 27 | 19 | 353 |
| 6c5fb6be | 6.4 | 31 | 28 | Over 500 |
| 6c5fb6be again | 9.0 | 31 | 20 | 416 |

So each fault costs no more than the 15, 64 and 38 s that were allowed, and the aim of 10 s is missed for two of them. The coordinator's loss cost a little more than 0.15.0's did here, whose checkpoint had just been made by a move.
The last run kept the digest, passed `verify`, and ended with 30 guests on each host. It also made a move in the loading phase, of 7 s. A detached run does not say why, so that move may have been needless.

**The time after a rack's loss can cost more than the loss.** In the third run the eight lost shares were restored on hosts with the fewest workers. Four of those had the busiest sites, and one was the coordinator.
Saving then fell up to 3 virtual seconds behind, each checkpoint took 40 s or more to count, and the slowdown stayed near 28. The rack was back for 200 s and got no guests. We did not find out whether a move was waiting for those checkpoints, or none was asked for.
That run had simulated all its packets when we stopped its agents by mistake, so it has no digest. Left to try: placing stand-ins by measured load, and away from the coordinator.

## corvid-wan with a slow host

Eight hosts had four cores, and two busy loops ran on each core of one. The command was `run wan.yaml --set vars.seconds=12 --seed 2701 --placement spread`. Each figure is the slowdown from second 6 to the end of the load, and all these runs had one digest.

| | Slowdown | The whole command, s |
| --- | --- | --- |
| No slow host | 2.60, 2.36, 2.22 | 39, 35, 34 |
| What the capacity of 7⅓ hosts allows | 2.57 | |
| 0.15.0 | 4.51, 4.33, 5.64 | 75, 71, 90 |
| d577ea84 | 2.90, 3.56, 3.37, 3.16 | 55, 64, 57, 59 |

**The median is 1.27 times the limit, so the target of 1.3 is just met, though two of the four runs miss it.** Each run made one move, which emptied only the slow host and kept the metros whole.
The first two runs of 0.15.0 were a quarter of an hour earlier than the others. 299ab9cb had 5.7 in one run, and 15 to 70 in one whose cost model we had altered, on hosts of which a second was slow by itself.

The host that takes two metros sets the pace, and was busy for 27 s of 28. It is the first in the list, since all look equal during the start, but the hosts differed twofold in the time that a metro took. Choosing the fastest is what is left.

Both sets of hosts together took 170 core-hours.
