# When to move guests

## The problem

Every worker keeps step with its neighbours, so one host made five times slower makes the run five times slower. A move is
a checkpoint and a restore under a new plan, which costs seconds. The Corvid experiment's first seconds are very uneven,
and moving then would be pure loss.

## A slow host, or busy guests?

Both show as a worker that never waits. If we blame the guests, they look heavy wherever they go, and the slow host keeps
too many. If we blame the host, heavy guests are sent on as light ones, and the next host looks slow. The kernel knows:
`/proc/PID/schedstat` has the time that a worker was ready while something else had its core. That gives the host's
speed, and the rest is the guests' load, shared equally within a worker. A host that is slow in some other way is blamed
on its guests, which still moves load off it, in smaller steps.

That measure misleads for a host with nothing to do. With two hosts on two cores, the idle one's worker ran for 7 ms in
3 s and was queued for 21 ms, so it seemed four times slower than it was, and was never given guests. So a host whose
workers wanted less than a quarter of the time can be cleared of being slow, but not found to be.

## When

Nobody knows how long an imbalance will last, so this is the ski-rental problem: move once the imbalance has cost what the
move will. Short spells are sat out.

## What went wrong

The first trial was corvid-wan at a fifth of its rate on eight one-core hosts, with four busy loops on one host's core,
on a machine that was itself overloaded (a load average of 56 on 32 cores). The slowdown went from about 3.5 to 7, the
guests were moved 24 s later, and it then went to 12. The planner's model of keeping step assumes that a worker wakes
promptly, which was far from true there. So a move is now on trial: if the run is a quarter slower afterwards, the old
plan comes back, and each move raises the bar for the next.

Fault runs that should have taken 2 s took up to 313 s on that machine. We blamed pinned workers sharing their cores with
other programs, and had agents unpin a worker that waits for its core more than it runs. That was not the cause: the slow
runs were those with four hosts for three routers, where spreading leaves 20 µs of lookahead between hosts.

## Making a straggler on purpose

The balancer had never been run on a host that was known to be five times slower. Three things came of doing so.

**Four busy loops on a core are not five times.** The workers had been using only part of their cores, so they lost 4.2
times. The benchmark now starts five, and prints the ratio that it got. In a noisy hour that was only 3.3.

**A host that stands still looked idle.** We stopped one of three hosts for 200 ms in every 210. The slowdown was 15, the
run queue showed nothing, and most stops fell inside a wait, so no guest moved. A CPU quota or a busy hypervisor
would look the same. The agent now notes the gaps in its own 4 ms rounds, and such a host counts as holding everyone up for
that share of the time, however few guests it has.

**A hot server's load was shared among its neighbours**, since only workers were timed. Timing each grant would cost the
hot path, so the agent samples instead which guest is running, in the rounds that it makes anyway.

Zipf's hot servers turned out to matter little. A skew that sends half of all requests to one group raised the slowdown on
eight hosts only from 2.3 to 2.6, and the balancer rightly stayed put.

## On real hosts

On eight four-core hosts, with one made six times slower, the slowdown went from 1.8 to 8.4, and the balancer as it was
before those changes never moved a guest. With them it was back within twice after 25.6 s. Printing its readings showed
two more flaws.

- **It planned from a reading that spanned a checkpoint,** which showed a slowdown of 105. The plan cut metros, and ended at
  3.6. Readings now leave out the time that a checkpoint is being written.
- **It reckoned the gain at 2.5 where the model said 4.5,** since it counted the straggler's work and not the waits that
  came with it. Where the bottleneck is over half of the slowdown, the gain is now scaled up to the whole.

Three other seeds then took 10.8, 15.8 and 24.8 s, and ended at 1.8 to 1.9.

## Large guests

Corvid's store with 40 MB a replica holds about 70 GB. On 40 real hosts with 24 GB of free disk each, it ran to its end in
267 s without faults. It did not get through a pause, a power loss, a partition and a destroyed host, in either of two tries.

- **First try.** The new plan took eight hosts, since the planner assumed 12 MB a guest. Their disks filled, and the run
  failed with that cause. Recoveries took 31 to 128 s. Plans now go by the memory that workers report.
- **Second try.** The balancer moved the guests twice while they were loading their data, on readings of a few tenths of a
  simulated second. Five sound hosts were dropped because their refusals to rehearse came after the election had begun, which
  is mended. Then, on 20 hosts, one disk after another filled during the restore. We stopped the run after 490 s, with the
  clock still at 3.2 s.

Two causes remain, as far as we can tell. The balancer reckons that a move goes at 500 MB/s a host, and these took tens of
seconds for about 2 GB. And a plan evens out load, not bytes: the hosts' folders ranged from 2 to 24 GB. Each guest's size
should be an input of the plan, and a move's cost should come from the last restore. The first has since
been [done](../../bugs/cluster/bug-one-lost-host-fills-the-other-disks.md).
