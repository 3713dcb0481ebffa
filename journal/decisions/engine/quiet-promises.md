# Workers with little to do, and microseconds of lookahead

## Problem
A Redis Cluster of 250 nodes gained a fifth from eight workers, and 64 Ceph OSDs were slower on 20 than on one. Corvid has
two packets for every worker in each lookahead. These stores have one guest at work for hundreds of microseconds, then a
gap, and then another guest.

## The limit
We logged the virtual instant and the real cost of every grant on one worker, in steps of 4 µs. The replay lets a step begin
once all steps that are a lookahead older are done, and charges nothing for keeping step. These are seconds, with 0.7.0's
costs on a busy machine.

| | Mesh: 250 nodes, first 18 s | Ceph: 20 OSDs | etcd: 30 members, as if in one data centre |
| --- | --- | --- | --- |
| One worker | 105 | 88 | 37 |
| 8 workers; 32; one for each guest | 52; 47; 45 | 42; 37; 37 | 22; 20; 20 |
| 32 workers, with a lookahead of 34 µs; 50; 100 | 45; 43; 38 | 36; 34; 31 | 19; 18; 15 |
| With 1 ms; 10 ms | 24; 12 | 23; 19 | 9; 5 |
| No step dearer than 60 µs, on 1; 8; 32 workers | 64; 26; 21 | 46; 16; 13 | |

So **no rule that waits for the horizon gains more than two or three times here**, and eight workers get nearly all of that.
For most of virtual time at most one guest is at work, and it may send to any other. Ceph has 19 s that no lookahead
removes, since one guest computes alone.

## What was built
Whole runs differ by a tenth or more. Where it says "in turns", variants alternated inside one run, every 0.7 ms of virtual
time. All ran on ten cores, beside other work.

| Change | Its own gain |
| --- | --- |
| Spin for 4 ms, not 200 µs; the late worker wakes one sleeper, and that one the rest | corvid-dc with 360 guests: 3.64 and 3.09 became 3.27 and 2.98 |
| Promises to be quiet, with long rounds while nobody waits | An 80-node mesh: 6.7 s became 6.2, and 51 s of CPU time 33. Nothing for corvid-dc. |
| Rounds of 20 µs, not 3, for guests that have sent nothing for a while | In turns, 22% of Ceph's start |

Keeping step is then 1% of Ceph's critical path and 3 to 5% of the mesh's, so both run near the replay's limit.

**Spinning** stops after 200 µs if three waits have outlasted the budget, since bulk transfers wait for tens of milliseconds
and would burn a core each. It also does so for a while after a spinner has lost its core.

**A promise must be void the moment that a packet is sent.** A reader might otherwise see the receiver's old promise and
the sender's new one. Counting packets would cost a locked instruction for each. Instead the sender stores a unique *stamp* on
the receiver's desk, and a promise names the last stamp that it covers. The stamp also spares a look at every ring.

**Resting workers form a queue.** Each waits for the one whose event is just before its own, so the busy worker's clock has one watcher.
They are woken one after another, each on the critical path, so they spin for longer the more there are.

## What failed
| Tried, in turns | Result |
| --- | --- |
| Rounds of 6, 12 or 20 µs everywhere | corvid-dc 1%, 5% and 12% slower; the mesh's busy phase 9 to 16% |
| A woken guest runs as far as is safe, past the round's end | corvid-dc 3% slower, and 4% at full size |
| Showing the clock without a fence; once a round, not twice; emptying the rings once a look | Each within 1.5%, at full size too |
| Reading only the clocks that could set the horizon; stirring only for an event; pausing longer in a spin | Each within 1.5%, at full size |
| Yielding the core while spinning | corvid-dc 4% slower. Only resting workers do it. |
| A resting worker fetches every page of its next guest, or every line | The mesh within 2%. We had guessed that its timers ran from cold memory. |

**Our turns misled us twice.** They were drawn from multiples of the golden ratio, and one of the draws kept time with Redis's
timer. It showed a gain of 6% for resting only through gaps of four lookaheads, and of 10% for lengthening rounds only after
a long silence. Then it showed 5% for the opposite of the latter. So the first gains nothing that we can measure, and the second about
2.5%. Both stayed, as they keep heavy traffic on the simpler path. Take other figures under 5% as no difference.

**corvid-dc's protocol has little left to give.** At full size its critical path is 43% programs, 31% their kernels, 13% ports,
7% translating, pricing and records, and 5 to 7% keeping step. Reading clocks is a fifth of the workers' busy time, but nearly
all of it is spent by those that are ahead. The path is 2.7 times the average worker's work, because requests come in lumps.

### Reports believed void promises
A resting worker's reported clock went by the promises alone. With a packet in flight between two resting workers, it leapt to their next
timer and then fell back. Permits are asked for by that clock, so a guest ran 160 ms past a stopped host, where the bound is 100, and
progress said `starting` in mid-run. Reports now read the stamps as workers do, and never go back.

## What was not built
| Design | Why not |
| --- | --- |
| `network.receive_delay` as lookahead | A receiver may not use it: a packet takes a core as it arrives, which moves a running thread's clock reads. A sender could promise 1.8 µs more, for at most 3% of corvid-dc and 1% of the stores. |
| A woken guest takes no packets for 50 µs | It is a new model, for the 5% that it gave corvid-dc. It cannot start a guest sooner, which is what the stores need. |
| A guest takes no packets for a while *before* its timer | To halve the time that must be 1 ms, which is twenty round trips. |
| Timers that fire together, within Linux's slack | The slack is 50 to 100 µs, and the mesh's timers are 400 µs apart. |
| Another core for a long burst | A worker for each guest gains 4% over 32. |
| Running ahead, and undoing that if a packet comes | The only way to the rows of 1 and 10 ms. It must undo a guest's memory, its kernel, its files and its count of pages, for less than the 200 µs that a wake-up costs. |
| Translating ahead, in waiting time, what other workers have needed | Each worker translates for itself, at other instants: 8% of Ceph on 10 workers. It is the largest chore that is left. |
