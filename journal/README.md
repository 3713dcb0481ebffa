# Journal

Each entry records a design decision: the problem, the options that were tried with their measurements, and why one won.
Its figures are from when the decision was made. The current ones are in [docs/](../docs).

The design rests on seven decisions. The first entry under each explains it, and the rest follow from it.

## 1. The simulator grants horizons, and nothing predicts a rate

- [granting-horizons](granting-horizons.md): why a guest's clock moves only inside a grant.
- [guest-kernel-loop](guest-kernel-loop.md): a kernel with no stack, so that where a grant ends never shows.
- [vm-board](vm-board.md): holding a real Linux kernel to its horizon.
- [stuck-guests](stuck-guests.md): which guests `--stuck-timeout` fails, and getting their last calls out.

## 2. Horizons are pairwise, and cuts follow the long links

- [pairwise-horizons](pairwise-horizons.md): lookahead between shards, skipping idle time, and placing guests.
- [choosing-a-plan](choosing-a-plan.md): the cost model against measured runs, and sharing out the ports of a mesh.
- [keeping-32-cores-busy](keeping-32-cores-busy.md): what limits a whole run, what was tried, and the baseline commit.
- [waiting-for-each-other](waiting-for-each-other.md): pairwise clocks against a barrier, spinning, and handing cores from worker to worker.
- [slice-sizing](slice-sizing.md): what a window buys, against fixed slices.
- [incast](incast.md): a million full packets at once: event queues, fresh memory and full rings.
- [between-hosts](between-hosts.md): what limits a run on real hosts; the relay against workers on the sockets, and TCP against UDP.
- [route-tables](route-tables.md): routes for 80,000 routers and thousands of failures; rules against a shared table and stored paths.
- [skipping-past-a-silent-host](skipping-past-a-silent-host.md): why a long skip waits for every worker.
- [few-local-hosts](few-local-hosts.md): why up to four local hosts share memory, and when a relay may spin.
- [grapevine](grapevine.md): a tree in place of messages from every host to every other.
- [long-grants](long-grants.md): chores that stop every worker, and the ways to keep cores busy that are still open.

## 3. Each guest has its own kernel, called as a function

- [entering-the-kernel](entering-the-kernel.md): traps, rewritten call sites and saved registers.
- [guest-sockets](guest-sockets.md): sockets that never wait.
- [single-steps](single-steps.md): finding spin loops, and learning what to prefetch.
- [counting-instructions](counting-instructions.md): stopping any loop at a place that repeats, with no hardware counter.
- [unseen-programs](unseen-programs.md): what programs that no test ran turned out to need.
- [ipv6-sockets](ipv6-sockets.md): `AF_INET6` on a stack that knows only IPv4.
- [timing-free-work](timing-free-work.md): loops that time computing, which takes no time.
- [telltales](telltales.md): the instructions, and the page, that would tell a guest of the real machine.
- [finding-differences-from-linux](finding-differences-from-linux.md): what found wrong system calls and crashes.
- [core-files](core-files.md): where a guest's core file goes, and why there is no live gdb.

## 4. Guests share their worker's address space

- [one-address-space](one-address-space.md): slots and arenas, measured against a process for each guest.
- [passing-the-turn](passing-the-turn.md): what host processes cost etcd and PostgreSQL, and what helped.
- [growing-with-the-work](growing-with-the-work.md): real programs against Linux, and costs that grew too fast.
- [roaming-processes](roaming-processes.md): programs that choose their own addresses.
- [waking-a-cold-guest](waking-a-cold-guest.md): prefetching a guest's kernel.
- [fetching-ahead](fetching-ahead.md): huge pages, a scout ahead of the packets, and how to see a gain of 1%.
- [cold-connections](cold-connections.md): the cache misses between a packet and its reader.
- [spacing-slots](spacing-slots.md): why no round offset leads from one guest's memory to another's.

## 5. Real packets, real queues and real files

- [tcp-without-io](tcp-without-io.md): a TCP that is small when idle and linear under loss.
- [tcp-against-linux](tcp-against-linux.md): where it differed from Linux's, and what closed the gap.
- [connection-timers](connection-timers.md): exact near deadlines and lazy distant ones.
- [file-overlay](file-overlay.md): the host's files without the host's metadata.
- [power-loss](power-loss.md): what a killed guest loses.
- [packets-lost-at-guests](packets-lost-at-guests.md): the fate of a packet that a paused or dead guest loses.
- [background-and-hops](background-and-hops.md): traffic with no guests, and hops with no records.

## 6. Records are committed on two hosts, and recovery is repetition

- [commit-and-recovery](commit-and-recovery.md): what the hosts agree on, and why the whole run is restored.
- [hosts-that-differ](hosts-that-differ.md): finding programs and libraries that would change a result.
- [moving-guests](moving-guests.md): when an uneven load is worth a new plan.
- [trace-encoding](trace-encoding.md): coding packets against their flow's history.
- [auditing-records](auditing-records.md): what `verify` trusts.
- [checking-from-outside](checking-from-outside.md): judging claims at the moment that they are made.
- [two-histories](two-histories.md): finding forks after disks are rolled back.
- [checking-what-guests-read](checking-what-guests-read.md): block sums, mapped files in memory, and the hosts' answers in the log.
- [checkpoints-of-what-changed](checkpoints-of-what-changed.md): chunks and packs, and hashing against write protection.
- [files-by-content](files-by-content.md): streaming the scenario's files, and naming what guests leave.
- [stalls](stalls.md): telling a hang from a slow step, and checkpoints that do not fit.
- [rehearsing-a-recovery](rehearsing-a-recovery.md): recovering while a silent host may yet answer.

## 7. Computing and disks take time, counted from the guest's own execution

- [translating-always](translating-always.md): one shared copy of each file's code, with the count in a register.
- [pricing-instructions](pricing-instructions.md): blocks' prices, and correcting them with sampled caches and branches.
- [pricing-the-kernel](pricing-the-kernel.md): one profile of prices that add up, and calibrating on a busy machine.
- [counting-pages](counting-pages.md): counts of touched pages that repeat across hosts and checkpoints.
- [sharing-a-guests-cores](sharing-a-guests-cores.md): a fair scheduler for several cores, when code runs at once and pays afterwards.
- [disk-queue-and-cache](disk-queue-and-cache.md): a disk that takes time, with Linux as the referee.

## Around the core

- [reading-scenarios](reading-scenarios.md): YAML, graph files and errors that name their line.
- [corvid-client](corvid-client.md): the reference experiment's load generator.
- [picking-by-output](picking-by-output.md): killing whichever guest is the leader.
- [sharing-a-cluster](sharing-a-cluster.md): bookings, spares, and a study's runs side by side.
- [shared-warm-ups](shared-warm-ups.md): running the past that a study's runs have in common only once.
- [winning-back-speed](winning-back-speed.md): what counting and checking cost against 0.2.0, and what was won back.
- [one-name-each](one-name-each.md): the names that had two meanings.
- [release-0.2.0-figures](release-0.2.0-figures.md): that release's speed and memory, beside its baselines.
