# Promises to be quiet between hosts

## Problem
[Quiet promises](quiet-promises.md) worked only within one memory. Between hosts every clock crept by one lookahead a flight, unless all hosts were idle for four lookaheads, and a skip then cost two more flights.
On eight real hosts, Ceph's first second had 358 packets and one or two guests at work, and took 37,000 flights on its critical path.

## The limit
No guest may run past its horizon, and only running a guest tells whether it will send. So whenever the next event is on another host than the last, and more than a lookahead later, it must wait for one flight.
Two hosts that are both busy gain one lookahead a flight. A host that is busy alone need not wait at all.

## Options
| Option | Outcome |
| --- | --- |
| Make skips cheaper, and take them after shorter gaps | A skip needs every clock to have passed every packet, so it takes two flights, and wakes every worker. Not built. |
| Promises with counts of the packets sent and received, for each pair | A count means nothing once a host is replayed, since its packets come in another order. Not built. |
| The sender keeps a packet as its own event until the receiver has it | A second flight for each packet. Not built. |
| The sender *books* when its packets are due, and the receiver's clock is the acknowledgement | Chosen. Instants mean the same to a stand-in. |
| Tell an idle host only when its own event is near | A packet may wake it first, and it would then wait one more flight for the others' news. In a loaded store that is nearly every lookahead. Not built. |

The relay writes the result on the boards of remote workers, under its own stamp. So `QuietHorizon` needed no change, and `Pacer` three lines.

## Measurements
Each is a single run on eight real hosts of four cores, 1.2 to 3.4 ms apart, of which some lost one or two cores to their hypervisor.

| | 0.14.0 | With promises |
| --- | --- | --- |
| corvid-ceph's first 2 s | 113 s | 57 s |
| Flights on its critical path; messages from each host | About 37,000; 300,000 | 10,700; 60,000 |
| Its slowdown while clients write | 490 | 413 |
| corvid-mesh with 128 nodes, first 2 s | 31.9 s | 19.9 s |
| Flights on its critical path, to 2.9 s | 28,000 | 13,800 |

On a quiet machine, `benchmarks/distant_hosts.py` puts eight agents an even 2 ms apart. There the same mesh, in one run of each side by side, gave these slowdowns.

| | 0.14.0 | With promises |
| --- | --- | --- |
| From 8 s to 30 s, when it is steady | 5.4 | 4.1 |
| Its first 33 s | 6.9 | 5.2 |
| Messages for each virtual second | 335,000 | 46,000 |

We had hoped for ten times. But a steady mesh has about 3,500 lone events a second, mostly each on another host than the last, and so is at the limit above. The old skips were nearer to it than we had thought.
Only foresight could do better: to know, say, that a bare acknowledgement will lead to no packet. That would have to come from each guest's TCP.

corvid-repair with 120 OSDs of 64 MB of random bytes, on eight agents 200 µs apart, had a slowdown of 10 to 14 from the end of loading until we ended it at 46 s. The floor is 4.5. Loading is bound by the cores, at 89.

## What stands in the way
While data moves, several hosts are busy in every lookahead, and there is one flight for each 20 µs as before. Each is the worst of about 55 messages, of which half fly within 1.5 ms, 90% within 5.3 and 99% within 16.
So a flight costs 5.5 ms, and 58% of the path is lateness beyond the least round trip. Most of that is one host's late waking. Relays are 10%, and waking workers 9%.

We looked for more lookahead in a sender's full uplink, since nothing new can leave it for a while. But each receiver acknowledges through an empty one, and no other host can know where its next packet will go.

## Thrift, which was taken back
Among 40 hosts, writing to all takes longer than the workers need for a lookahead. A message in mid-round would double the messages and hold up the one that counts. So in 4fab8254 a relay waited, for as long as its last such
messages had taken, before it told of progress that was still going on, or of less than a lookahead. It was built by arithmetic, from 90 µs of CPU time for each message on real hosts, and its gain was never timed.

We gave it no timer, since workers call their relay eight times in a lookahead. But a worker may compute for many milliseconds between two calls, and the others then waited for all of that.
48 guests that compute, behind links of 5 ms on four hosts of one core, went from a slowdown of 1.2 to 1.7. A next try needs the timer, and a measurement on dozens of real hosts.
The figures from `distant_hosts.py` above were taken with it, and those from real hosts without.

## Replays
Three rules were needed.

- A host's promises hold only together. So a stand-in's take the place of the lost host's only once none of its clocks is behind. Its relay calls its quiet workers, so that their clocks get there.
- A feed books everything that the feeder has seen each worker pass. The stand-in may have an older promise from that worker than the feeder has.
- A stand-in books the packets that it repeats, for the same reason.

At first it merged those into its last booking. That one might reach far ahead, so a resting worker seemed busy for ever, and the run hung. All tests with real workers passed.
Drawn schedules of real relays and pacers (`promise_schedules_test.cpp`) hung in 19 of the first 486, and in none of 1,500 afterwards.
