# Journal

Each entry records a design decision: the problem, the options that were tried with their measurements, and why one won.
Its figures are from when the decision was made. The current ones are in [docs/](../docs).

The design rests on six decisions. The first entry under each explains it, and the rest follow from it.

## 1. The simulator grants horizons, and nothing predicts a rate

- [granting-horizons](granting-horizons.md): why a guest's clock moves only inside a grant.
- [guest-kernel-loop](guest-kernel-loop.md): a kernel with no stack, so that where a grant ends never shows.
- [vm-board](vm-board.md): holding a real Linux kernel to its horizon.

## 2. Horizons are pairwise, and cuts follow the long links

- [pairwise-horizons](pairwise-horizons.md): lookahead between shards, skipping idle time, and placing guests.
- [choosing-a-plan](choosing-a-plan.md): the cost model against measured runs, and sharing out the ports of a mesh.
- [keeping-32-cores-busy](keeping-32-cores-busy.md): what limits a whole run, what was tried, and the baseline commit.
- [waiting-for-each-other](waiting-for-each-other.md): pairwise clocks against a barrier, spinning, and handing cores from worker to worker.
- [slice-sizing](slice-sizing.md): what a window buys, against fixed slices.
- [incast](incast.md): a million full packets at once: event queues, fresh memory and full rings.
- [between-hosts](between-hosts.md): what limits a run on real hosts; the relay against workers on the sockets, and TCP against UDP.
- [route-tables](route-tables.md): routes for 80,000 routers and thousands of failures; rules against a shared table and stored paths.

## 3. Each guest has its own kernel, called as a function

- [entering-the-kernel](entering-the-kernel.md): traps, rewritten call sites and saved registers.
- [guest-sockets](guest-sockets.md): sockets that never wait.
- [single-steps](single-steps.md): finding spin loops, and learning what to prefetch.
- [counting-instructions](counting-instructions.md): stopping any loop at a place that repeats, with no hardware counter.
- [unseen-programs](unseen-programs.md): what programs that no test ran turned out to need.
- [ipv6-sockets](ipv6-sockets.md): `AF_INET6` on a stack that knows only IPv4.
- [timing-free-work](timing-free-work.md): loops that time computing, which takes no time.

## 4. Guests share their worker's address space

- [one-address-space](one-address-space.md): slots and arenas, measured against a process for each guest.
- [passing-the-turn](passing-the-turn.md): what host processes cost etcd and PostgreSQL, and what helped.
- [growing-with-the-work](growing-with-the-work.md): real programs against Linux, and costs that grew too fast.
- [roaming-processes](roaming-processes.md): programs that choose their own addresses.
- [waking-a-cold-guest](waking-a-cold-guest.md): prefetching a guest's kernel.
- [fetching-ahead](fetching-ahead.md): huge pages, a scout ahead of the packets, and how to see a gain of 1%.
- [cold-connections](cold-connections.md): the cache misses between a packet and its reader.

## 5. Real packets, real queues and real files

- [tcp-without-io](tcp-without-io.md): a TCP that is small when idle and linear under loss.
- [tcp-against-linux](tcp-against-linux.md): where it differed from Linux's, and what closed the gap.
- [connection-timers](connection-timers.md): exact near deadlines and lazy distant ones.
- [file-overlay](file-overlay.md): the host's files without the host's metadata.
- [power-loss](power-loss.md): what a killed guest loses.

## 6. Records are committed on two hosts, and recovery is repetition

- [commit-and-recovery](commit-and-recovery.md): what the hosts agree on, and why the whole run is restored.
- [hosts-that-differ](hosts-that-differ.md): finding programs and libraries that would change a result.
- [moving-guests](moving-guests.md): when an uneven load is worth a new plan.
- [trace-encoding](trace-encoding.md): coding packets against their flow's history.
- [auditing-records](auditing-records.md): what `verify` trusts.
- [checking-from-outside](checking-from-outside.md): judging claims at the moment that they are made.

## Around the core

- [reading-scenarios](reading-scenarios.md): YAML, graph files and errors that name their line.
- [corvid-client](corvid-client.md): the reference experiment's load generator.
