# Trying for a quarter off the cost of a packet

This is work on top of 0.3.0 that was shelved. Its code is in commit 56b99585, and "kept" means kept there.

## Problem
In 0.3.0 a packet of corvid-wan cost 5 to 15% more CPU than in 0.2.0, and every speed target rests on that cost. We wanted a
quarter less, and got 2 to 7%. The profile is flat. Of all busy samples the programs' own code has 30%, the forwarder with its
queues and rings 20%, issuing prefetches 14%, the scheduler 7%, TCP 6% and the rest of the kernel 6%.

## Measuring, and a method that lied
The machine had 32 threads and a load average of 60 to 150. We used two methods. No variant changes the digest.

**Switching.** In one full corvid-wan, each worker changes variant every 4 ms of virtual time, and notes its CPU time for each
packet, without its waits. Five simulated seconds tell ten variants apart to ±0.3%.

At first all workers followed one schedule, and we still counted their samples as independent. But the machine's noise is
common to them all, so the true error was about ±1.5%. That version "showed" that clearing a call's state field by field gained
3.7%, which was ten times its share of the profile. With a schedule for each worker it gained nothing, and so did most of what
we had found until then. The new method has a blind spot too: what a variant saves in the shared cache benefits all variants.

**Side by side.** Two builds run at once on one core, on each of three cores. One scenario is two sites of corvid-wan, and
the other a tenth of corvid-dc's guests on its whole network; each is one worker. Equal builds differ by up to 2%.

## Kept
| change | CPU | method |
| --- | --- | --- |
| Link-time optimisation of the worker, without position-independent code | −3.6, −4.1, −6.4% | Side by side, sites |
| A large mesh's ports and rules on huge pages, and one look-up less for each packet from another worker | −5.8, −5.1, −7.1% | Side by side, data centre |
| The working set prefetched by an unrolled loop | −0.6% | Switching |
| Objects prefetched with no loop, and no wall clock read in a short grant | −2.3 and −1.1%, which we did not confirm | The method that lied |

Link-time optimisation had twice been [lost in the noise](../machine/fetching-ahead.md). Builds in three folders gave the same bytes. It
also uncovered stack words in the padding of a table of instructions, which the scan for stray pointers took for one.

**Lessons.** Learning a working set stops every worker for about 55 ms, and corvid-wan's loaded phase had three such stops. The
later two only confirmed what the first had learnt. A lesson now ends after three traces of eight if three quarters of their
recurring lines are known. In one run the later stops were 25 and 17 ms. It let 1,500 wake-ups earn a lesson, which added one
to start-up, so the threshold is now 2,000; we did not time that.

### All together
Against the same commit without these changes, and before the timers came back:

| run | `cpu: free` | Default model |
| --- | --- | --- |
| corvid-wan, half of the workers on each build, and then swapped | −3.0 ± 1.0%; again −3.0 ± 0.7% | −1.5 ± 1.1% |
| Two sites, side by side | −5.8, −4.3, −5.2% | −7.0, −7.7, −3.8% |
| The data centre, side by side | −3.0, −3.9, −5.1% | −7.0, −2.7, −6.2% |

The first row compares medians, so it leaves out the lessons. The parts add up to more than the whole. A shorter run of the
data centre, with four builds on each core, gave −10 to −14%, some of it from lessons.

## Gained nothing
| tried | CPU | method |
| --- | --- | --- |
| Profile-guided optimisation | About 2% beyond link-time optimisation | Side by side |
| `-mtune=znver3`; with `-O3 -march=x86-64-v3` too | 0; +1.5% | Side by side |
| The worker's code on huge pages | −1.0, −1.9, +1.0% | Side by side |
| The worker's whole heap on huge pages | −0.7 ± 1.5% in corvid-wan; −3.5% in the data centre, which led us to the ports | Half of a run's workers; side by side |
| Libraries on contiguous, aligned pages, so that the TLB can merge their entries | 0 | Side by side |
| A radix queue of 16 bins a level, in place of the heap and its lines | −0.3% against a plain heap | Switching |
| A plain heap up to 4,000 events | +0.2% | Switching |
| Rings that start again after 2 KB; their starts together on huge pages | −0.1%; +0.2% | Switching; the method that lied |
| A sleeping thread's timer beside the heap of timers | 0.0% | Switching |
| Seven stalls of the profile removed together, among them the ring's tail, the uplink's look-up and the next spare buffer | −0.7%, of which we kept the wake queue without branches | Switching |
| The working set spread over the steps of a grant, 24 or 48 lines at each | +1.8%, 0.0% | Switching |
| Its start fetched as the packet arrives | −0.1% | Switching |
| The next guest whose timer is due fetched a grant ahead | 0.0% | Switching |
| Showing the clock a third as often, for larger batches | +0.7% | Switching |

A profile would have to be kept in the repository, since one made during the build differs from host to host, and hosts must
run the same build. It would go stale with each change, which is too much trouble for 2%.

Our wrong guess, again, was that a stall's share of the samples is what removing it gains. The core mostly goes on to wait at
the next cold line. What did pay was fewer instructions everywhere, and page walks that were in a chain.

We did not build three designs, whose gains we put at about 1, 2 and 5% from the profile: a straight path through the
scheduler, crossing a chain of ports in one step, and passing only a packet's header between workers.

## What each prefetch still buys
We had expected to remove most of them. This is corvid-wan's CPU time with each left out, by switching, ±0.4%:

| left out | CPU |
| --- | --- |
| The program's working set | +7.5% |
| The kernel's objects, before each grant | +4.3% |
| A batch's ways, walked side by side | +2.9% |
| The scout that goes ahead of the packets | +2.2% |
| A grant's own packets, looked up together | +1.5%; with the scout out too, +5.0% |
| What the registers pointed at in a file's last read | +1.9% |
| A connection's socket, epoll entry and send buffer | +1.8% |
| Descriptors, that send buffer and the count of sends | +1.7% |
| The third spare packet block | +1.1% |
| The whole connection, at a send or a timer | +0.9% |
| The top of the timer heap | +0.4% |
| The arena's free blocks, and the machine | +0.3% |

So only the last two looked idle. We took them out, and with them the list that was made after each grant: one small class now
names the kernel's objects ("Prefetch a guest's kernel without a list, and leave out its timers and free blocks"). That was
right for 30 guests on a worker, and cost 2 to 3% with 120. So the top of the timer heap, the first timer's owner and the
arena's first lines came back. In corvid-wan the old list is now 1.3 ± 0.9% slower. The clock's page seemed to gain 2% in one
run and nothing in the next three, and stayed out.

Warming caches while a worker waits matters only in corvid-dc, which the machine was too busy to time.
