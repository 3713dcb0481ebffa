# The missing time of a store on real hosts

## The question

Written before the cluster was started. A replay of logged steps explained only 400 of the 2,762 s that [600 OSDs on 40 hosts](../cluster/ceph-on-real-hosts.md) took. **What does the clock wait for when corvid-ceph's 64 OSDs
are spread over eight real hosts?** One machine cannot show it: its hosts have one speed, one disk and no tunnels, and this kernel cannot delay packets. Eight hosts of four cores and a coordinator are the size that the targets name.
They also give 0.14.0's figures for the mesh of 128 nodes.

## The tool

A replay says what a run could take, but not why it took longer. Samples say that all hosts wait, but not for which message. So each worker logs its rounds, grants and waits, and each relay its messages, and
`replay-steps` walks the real critical path backwards: from a wait to the message that ended it, to that message's sender, and on. The parts then add up to the wall time.

A link keeps its order, so the nth message heard is the nth sent, and messages need no numbers. The quickest message each way in each 2 s gives the difference between two hosts' clocks. *Flight* is half of that least round trip,
and *lateness* is what a message took beyond it. The log is in the engine alone, and not in the guests' kernel as the first prototype's was. A grant is no longer than a lookahead, which is fine enough for this rule of keeping step.
It cannot price running ahead.

## The answer

**The tail of the messages' latency, paid once in every lookahead.** These are single runs of 0.14.0 with the log, exact and spread. Each host got one worker.

| | Ceph's first 8.5 s | Ceph's writes, 0.6 s | The mesh's first 3 s |
| --- | --- | --- | --- |
| Measured, s | 232 | 196 | 90 |
| Replayed at the least round trip (1.2 to 1.9 ms), s | 65 | 31 | 20 |
| The same, if hosts tell only their clocks | 88 | 32 | 30 |
| Messages on the path | 66,342 | 28,545 | 28,194 |
| Each took, with its two wake-ups, ms | 3.0 | 6.4 | 3.0 |
| Lateness | 55% | 60% | 60% |
| Flight | 16% | 13% | 18% |
| From a worker's stop until its relay sends | 8% | 12% | 8% |
| From a relay's hearing until its worker runs | 6% | 9% | 8% |
| Guests | 13% | 4% | 5% |
| Ports | 1% | 2% | 1% |
| Checkpoints | 1% | 0.4% | 0.5% |
| Full rings | 0 | 0 | 0 |

Half of all messages flew within 1.2 to 2.1 ms, 90% within 3.3 to 5.8 and 99% within 9 to 16. While data moves, each 21 µs of virtual time waits for the slowest of about 56 of them. Replays with hops as slow as the path's
gave 275 s for the first column and 130 for the second, so the rest of the model is good to a third. With 40 hosts a step has 1,560 messages, so we infer that the 600 OSDs lost their time in the same way.

The tail is the hosts', and not ours. A bare Python loop on the same hosts had round trips of 1.2 to 3.4 ms in pairs, and took 2.5 to 2.9 ms for one step of all to all. The latest hosts were those from which the hypervisor stole
1.0 to 1.4 of four cores while two were idle, and which hosts those were changed by the minute.

## Wrong guesses

- **Payloads through ports' workers.** A host sent 1 to 3 MB a second, on links that carry 180 to 290.
- **Disks and checkpoints** took 1%.
- **The tunnels' CPU.** They took 0.25 to 0.4 of a core, and the relay 0.2, beside over two idle cores.
- **Slow cores.** All guests' work on the path was 4 to 13%. A slow host matters by waking late.
- **That cores which never halt would wake sooner.** With a busy loop of the lowest priority on each, the bare step took 5.1 ms for 2.9.
- **That a star would beat all to all.** Its two hops took 2.5 ms in one try and 6.6 in the next.

## The second question

Written before the second cluster. **What do promises between hosts and copies of the shared ports gain on real hosts, and does the new balancer leave a real host that is three times slower?**
Both depend on hosts with their own cores and a real network's tail. The size is the same. [The balancer's entry](../cluster/judging-hosts.md) has its half of the answer.

| Main at fca5a22d | Measured | 0.14.0 | Against its replay |
| --- | --- | --- | --- |
| Ceph's first 2 s | 57 s | 113, on the first cluster | 2.1 times |
| Ceph's writes, from 15.2 s | Slowdown 413 | 490, on the first cluster | 5 times |
| The mesh's first 2 s | 19.9 s | 31.9, on the same hosts | 2.0 times |

Promises halve the hops while few guests work. They gain nothing while all do.

## What stands in the way

A busy data centre needs one hop for each lookahead, and here a hop took 5.5 ms, of which the least flight was 0.8 and our two hand-overs between threads 1.1. Only fewer hosts or a better network removes the rest.
The whole mesh had a slowdown of 0.49 on one of these hosts, which is what `auto` chose.

## The third question

Written before the third cluster. **How do the eight-host rows of the targets stand once all the work between hosts is in?** The two builds take turns on the same hosts.

Each figure is one run. The build was 6206bdcb, without link-time optimisation, and still had a rule that held partial progress back, which was taken out afterwards.

| Spread on eight hosts | 0.14.0 | 6206bdcb | Gain | Target |
| --- | --- | --- | --- | --- |
| The mesh's first 2 s | 28.3 s | 15.2 s | 1.9 | 2: missed |
| The mesh from 4 to 7.5 s, once it is whole | 29.2 s | 13.6 s | 2.1 | 2: met |
| The mesh's first 7.5 s | 130 s | 86 s | 1.5 | |
| Ceph's first second | 78 s | 53 s | 1.5 | |
| Ceph's first 2 s | 135 s | 104 s, with one move | 1.3 | 2: missed |

Neither was run to its end, which would take over half an hour for Ceph. The three clusters and the large machine took 57 core-hours.
