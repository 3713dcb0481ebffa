# What it costs to cross between hosts

## The problem
On 40 four-core hosts, corvid-wan had a slowdown of 1.94 with `--placement auto`, where 1.5 is the target, and 2.28 spread.
Those hosts are virtual machines that share their processors with strangers, and their packets pass through a tunnel
that runs on their own cores. The floor for keeping step on them, with no guests, was 1.4 in one hour and 2.8 in another.
So only figures from alternated runs are compared below, and gains under about 5% cannot be seen.

## Where the time went
We timed each worker's waits, by whom it waited for, and each thread's CPU time.

`auto` uses eight hosts, a metro each, with five workers on four cores. We expected the 5 ms between metros to be the
limit. It was not: the slowest host never waited for another. In 3.24 s each of its workers ran for 1.1 s, waited 1.5 s
for its neighbours and 0.6 s for a core, while more than one core stood idle. That host took 1.1 CPU seconds for a site
that took 0.6 elsewhere. The relay and the tunnel took another 0.6 of a core.

Spread, a host is three quarters idle. Each step of 1 ms is a message's flight, two wake-ups and 0.5 to 1.2 ms of work,
one after another, and the slowest of five hosts decides. A message costs about 130 µs of CPU time, three quarters of it
in the tunnel.

## What helped

| change | before | after | measured on |
| --- | --- | --- | --- |
| Workers hand their cores to each other ([the rota](../machine/passing-the-turn.md); this was a prototype) | 3.01, 2.45 | 1.91, 2.12 | 8 hosts |
| Take the quickest hosts, not the first | 3.23, 3.53 | 2.40 to 2.96 | 8 of 40 |
| Compress large messages, and send them every quarter of the lookahead, not every tenth | 2.40 to 2.96 | 1.96 to 2.34 | 8 of 40 |
| The same, some minutes later | 2.11 to 2.26 | 2.01 to 2.12 | 8 of 40 |

Afterwards the busiest host is 83% busy: 5.0 CPU seconds a simulated second in workers, 0.75 in the relay and 0.65 in the
tunnel. What is left is the cost of a packet, on 32 cores.

**The quickest hosts.** One job took from 3.2 to 6.3 s on 40 hosts that were sold as alike, and each host kept its place
over three tries. We compared three short probes with that job: compressing, chasing pointers, and mixing cache lines
picked at random. The last two ranked hosts about right, but showed a spread of 1.2 where the job had 1.75. So the probe
only breaks ties among equal hosts, and never changes anyone's share.

**Compression.** Packets round the ring pass through the hosts between, so each host sends about 170 MB a simulated second.
zstd at level -1 makes that 2.6 times smaller, and saved 5% of a host's CPU time. Level -8 made it 2.1 times smaller and
saved less. It raises the relay's own time, and on a fast network would only cost. So it is used beyond a round trip of
300 µs, and for no more than a quarter of the relay's time. We had no fast network to check that threshold on.

## What did not

| idea | result |
| --- | --- |
| More hosts | In one hour: 2.2 to 4.4 on 8 hosts, 3.0 to 4.4 on 16, 4.3 to 5.2 on 24 and 4.8 to 6.6 on 40. Any cut at 1 ms costs more than its cores bring. |
| Keep idle cores awake with busy loops of the lowest priority, since waking one is slow | Twice as slow: 4.1 against 1.9 to 2.1. We think that the hypervisor needs the same cores for the network. |
| Reno in place of BBR, whose pacing might hold messages back | 2.55 against 2.50, as medians of five. |
| A short time slice for the relay, so that it preempts workers | 2.34 and 2.61, against 2.54 and 2.49. |
| Workers at idle priority | 2.60 and 2.74, against the same. |
| Tell far hosts less often | The same count of messages. |
| Tell near hosts after 0.5 to 0.7 of the lookahead, not 0.33 to 0.5 (spread) | 15% fewer messages, and a slowdown of 5.85 against 5.22. We kept the speed. |

These were tried as switches in a scratch build, and are not in the history.

## Who touches the sockets, TCP or UDP, spinning or sleeping
`build/bin/keep-step` keeps step on corvid-wan's lookaheads in six ways, with a busy loop of 0.7 s a simulated second in place
of guests, and messages of 2 KB. The ways take turns of 200 ms, 15 each. On 40 hosts whose floor was 2.3 to 2.85:

| who | TCP, sleeping | TCP, spinning | UDP, sleeping |
| --- | --- | --- | --- |
| A relay thread, as in simclock | 4.42 (3.57 to 5.81) | 4.75 (4.00 to 5.51) | 4.20 (3.32 to 5.96) |
| The worker itself | 3.90 (3.16 to 4.43) | 3.76 (3.29 to 4.69) | 3.62 (2.89 to 4.39) |

- **Spinning** gains nothing at these distances. The relay spins only where the lookahead is under 200 µs.
- **UDP** gains 5 to 7% while it resends no packets and encrypts nothing. It would need both, and congestion control.
- **The worker** gains 12%, when it is alone on its host. With five workers a host there would be 25 times the connections
  and messages, and the key would lie in the guests' address space. The plans that are fastest have five.

So the relay stays, on TCP, and the other ways exist only in the benchmark. simclock itself, with real guests and TLS, had
4.6 to 5.5 in the same hour: little of the gap to the floor is ours to win.

## Where it ended
On 40 hosts whose floor was 2.5 to 3.1, `auto` had 1.43 to 1.55, against 3.5 to 4.7 for the baseline commit. That includes
the cheaper packets of the same release. Spread had 3.8, 4.1 and 7.2, against 4.9 to 6.1. We do not know what slowed the third run;
on these hosts the same build and seed have given 3.3 and 5.6 a minute apart.
