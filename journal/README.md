# Journal

Each entry records a design decision or [a bug](#bugs). A decision's entry has the problem, the options that were tried with
their measurements, and why one won. Its figures are from when the decision was made. The current ones are in [docs/](../docs).

The design rests on seven decisions. The first entry under each explains it, and the rest follow from it.

## 1. The simulator grants horizons, and nothing predicts a rate

- [granting-horizons](decisions/engine/granting-horizons.md): why a guest's clock moves only inside a grant.
- [guest-kernel-loop](decisions/engine/guest-kernel-loop.md): a kernel with no stack, so that where a grant ends never shows.
- [vm-board](decisions/vm/vm-board.md): holding a real Linux kernel to its horizon.
- [stuck-guests](decisions/engine/stuck-guests.md): which guests `--stuck-timeout` fails, and getting their last calls out.

## 2. Horizons are pairwise, and cuts follow the long links

- [pairwise-horizons](decisions/engine/pairwise-horizons.md): lookahead between shards, skipping idle time, and placing guests.
- [choosing-a-plan](decisions/engine/choosing-a-plan.md): the cost model against measured runs, and sharing out the ports of a mesh.
- [keeping-32-cores-busy](decisions/engine/keeping-32-cores-busy.md): what limits a whole run, what was tried, and the baseline commit.
- [waiting-for-each-other](decisions/engine/waiting-for-each-other.md): pairwise clocks against a barrier, spinning, and handing cores from worker to worker.
- [slice-sizing](decisions/engine/slice-sizing.md): what a window buys, against fixed slices.
- [incast](decisions/engine/incast.md): a million full packets at once: event queues, fresh memory and full rings.
- [between-hosts](decisions/engine/between-hosts.md): what limits a run on real hosts; the relay against workers on the sockets, and TCP against UDP.
- [route-tables](decisions/network/route-tables.md): routes for 80,000 routers and thousands of failures; rules against a shared table and stored paths.
- [skipping-past-a-silent-host](decisions/engine/skipping-past-a-silent-host.md): why a long skip waits for every worker.
- [few-local-hosts](decisions/engine/few-local-hosts.md): why up to four local hosts share memory, and when a relay may spin.
- [grapevine](decisions/engine/grapevine.md): a tree in place of messages from every host to every other.
- [long-grants](decisions/engine/long-grants.md): chores that stop every worker, and the ways to keep cores busy that are still open.
- [quiet-promises](decisions/engine/quiet-promises.md): the limit of stores in a data centre, idle workers that promise to be quiet, and spinning.
- [the-critical-path](decisions/engine/the-critical-path.md): two chores taken off corvid-dc's critical path, and the designs that gained nothing.
- [where-wan-spends-32-cores](decisions/engine/where-wan-spends-32-cores.md): all the cores' time, and a dozen designs that gained little.
- [leaving-a-strangers-core](decisions/engine/leaving-a-strangers-core.md): moving a worker whose core another program wants.
- [starting-wide](decisions/engine/starting-wide.md): what more workers are worth, and when to move to fewer.

## 3. Each guest has its own kernel, called as a function

- [entering-the-kernel](decisions/kernel/entering-the-kernel.md): traps, rewritten call sites and saved registers.
- [guest-sockets](decisions/network/guest-sockets.md): sockets that never wait.
- [single-steps](decisions/machine/single-steps.md): finding spin loops, and learning what to prefetch.
- [counting-instructions](decisions/machine/counting-instructions.md): stopping any loop at a place that repeats, with no hardware counter.
- [inlining-calls](decisions/machine/inlining-calls.md): what a call costs, and which ones to inline.
- [unseen-programs](decisions/kernel/unseen-programs.md): what programs that no test ran turned out to need.
- [ipv6-sockets](decisions/network/ipv6-sockets.md): `AF_INET6` on a stack that knows only IPv4.
- [timing-free-work](decisions/kernel/timing-free-work.md): loops that time computing, which takes no time.
- [telltales](decisions/machine/telltales.md): the instructions, and the page, that would tell a guest of the real machine.
- [finding-differences-from-linux](decisions/kernel/finding-differences-from-linux.md): what found wrong system calls and crashes.
- [core-files](decisions/kernel/core-files.md): where a guest's core file goes, and why there is no live gdb.
- [io-uring](decisions/kernel/io-uring.md): requests as system calls without a thread.

## 4. Guests share their worker's address space

- [one-address-space](decisions/machine/one-address-space.md): slots and arenas, measured against a process for each guest.
- [passing-the-turn](decisions/machine/passing-the-turn.md): what host processes cost etcd and PostgreSQL, and what helped.
- [growing-with-the-work](decisions/machine/growing-with-the-work.md): real programs against Linux, and costs that grew too fast.
- [roaming-processes](decisions/machine/roaming-processes.md): programs that choose their own addresses.
- [waking-a-cold-guest](decisions/machine/waking-a-cold-guest.md): prefetching a guest's kernel.
- [fetching-ahead](decisions/machine/fetching-ahead.md): huge pages, a scout ahead of the packets, and how to see a gain of 1%.
- [cold-connections](decisions/machine/cold-connections.md): the cache misses between a packet and its reader.
- [spacing-slots](decisions/machine/spacing-slots.md): why no round offset leads from one guest's memory to another's.
- [sharing-low-addresses](decisions/machine/sharing-low-addresses.md): fixed-address programs share a worker, with their low memory displaced.
- [which-process-the-worker-holds](decisions/machine/which-process-the-worker-holds.md): moving a guest's processes into and out of the worker.
- [forking-into-remnants](decisions/machine/forking-into-remnants.md): a fork takes over the host process that an earlier one left.
- [fresh-pages](decisions/machine/fresh-pages.md): what a fresh page costs under a hypervisor that takes memory back.
- [one-frame-round-guest-code](decisions/machine/one-frame-round-guest-code.md): no call of ours between a guest's loop and its code.

## 5. Real packets, real queues and real files

- [tcp-without-io](decisions/network/tcp-without-io.md): a TCP that is small when idle and linear under loss.
- [tcp-against-linux](decisions/network/tcp-against-linux.md): where it differed from Linux's, and what closed the gap.
- [connection-timers](decisions/network/connection-timers.md): exact near deadlines and lazy distant ones.
- [file-overlay](decisions/files/file-overlay.md): the host's files without the host's metadata.
- [power-loss](decisions/files/power-loss.md): what a killed guest loses.
- [packets-lost-at-guests](decisions/network/packets-lost-at-guests.md): the fate of a packet that a paused or dead guest loses.
- [background-and-hops](decisions/network/background-and-hops.md): traffic with no guests, and hops with no records.
- [disk-faults](decisions/files/disk-faults.md): torn writes, flipped bits and failed syncs, in each kind of guest.
- [jumbo-frames](decisions/network/jumbo-frames.md): one MTU for the whole network.
- [packing-images](decisions/scenario/packing-images.md): an image as one packed file that travels like any other.
- [holding-payloads](decisions/network/holding-payloads.md): where bulk streams spend their time, and packets that refer to the send buffer.

## 6. Records are committed on two hosts, and recovery is repetition

- [commit-and-recovery](decisions/cluster/commit-and-recovery.md): what the hosts agree on, and why the whole run is restored.
- [hosts-that-differ](decisions/cluster/hosts-that-differ.md): finding programs and libraries that would change a result.
- [moving-guests](decisions/cluster/moving-guests.md): when an uneven load is worth a new plan.
- [trace-encoding](decisions/records/trace-encoding.md): coding packets against their flow's history.
- [auditing-records](decisions/records/auditing-records.md): what `verify` trusts.
- [checking-from-outside](decisions/cluster/checking-from-outside.md): judging claims at the moment that they are made.
- [two-histories](decisions/cluster/two-histories.md): finding forks after disks are rolled back.
- [checking-what-guests-read](decisions/cluster/checking-what-guests-read.md): block sums, mapped files in memory, and the hosts' answers in the log.
- [checkpoints-of-what-changed](decisions/cluster/checkpoints-of-what-changed.md): chunks and packs, and hashing against write protection.
- [files-by-content](decisions/cluster/files-by-content.md): streaming the scenario's files, and naming what guests leave.
- [stalls](decisions/cluster/stalls.md): telling a hang from a slow step, and checkpoints that do not fit.
- [rehearsing-a-recovery](decisions/cluster/rehearsing-a-recovery.md): recovering while a silent host may yet answer.
- [refilling-hosts](decisions/cluster/refilling-hosts.md): the results folder as a third copy, claims from one count, and why parity stays.
- [standstills](decisions/cluster/standstills.md): checkpoints that skip cold pages and are written in the background, permits, and a run's start and end.
- [files-on-disk](decisions/cluster/files-on-disk.md): mapped files as a cache, and checkpoints that borrow their blocks.
- [replaying-a-lost-host](decisions/cluster/replaying-a-lost-host.md): repeating only what was lost, against frequent checkpoints.
- [relaying-bulk-traffic](decisions/cluster/relaying-bulk-traffic.md): how much is kept for replays, and where a relay's time goes.
- [limits-of-checkpoints](decisions/cluster/limits-of-checkpoints.md): the least disk for two copies, and why holes and a quicker encoder lose.
- [local-pieces](decisions/cluster/local-pieces.md): restoring a worker from a few pieces.
- [a-workers-share](decisions/cluster/a-workers-share.md): what a worker holds of a large scenario.
- [clerks](decisions/cluster/clerks.md): commits that only seven hosts sync.
- [bookmarks](decisions/cluster/bookmarks.md): resuming without reading the whole past.
- [an-agents-threads](decisions/cluster/an-agents-threads.md): serving any number of hosts with a few threads.
- [hosts-that-come-and-go](decisions/cluster/hosts-that-come-and-go.md): racks, drains, and members that change within an epoch.
- [detached-runs](decisions/cluster/detached-runs.md): a coordinator on the hosts, and its successor.
- [real-code-in-schedules](decisions/cluster/real-code-in-schedules.md): the real agent and commands over a fake disk, clock and network.
- [ten-times-on-real-hosts](decisions/cluster/ten-times-on-real-hosts.md): ten cells on 80 machines, and 600 OSDs on 40.
- [ceph-on-real-hosts](decisions/cluster/ceph-on-real-hosts.md): 600 OSDs through faults, workers for shared ports, and plans that do not chase noise.
- [a-thousand-voters](decisions/cluster/a-thousand-voters.md): the roll call's limit, and what was tried.

## 7. Computing and disks take time, counted from the guest's own execution

- [translating-always](decisions/machine/translating-always.md): one shared copy of each file's code, with the count in a register.
- [translating-free](decisions/machine/translating-free.md): `cpu: free` from translations, and `measured` as it is.
- [pricing-instructions](decisions/machine/pricing-instructions.md): blocks' prices, and correcting them with sampled caches and branches.
- [pricing-the-kernel](decisions/machine/pricing-the-kernel.md): one profile of prices that add up, and calibrating on a busy machine.
- [counting-pages](decisions/machine/counting-pages.md): counts of touched pages that repeat across hosts and checkpoints.
- [sharing-a-guests-cores](decisions/machine/sharing-a-guests-cores.md): a fair scheduler for several cores, when code runs at once and pays afterwards.
- [disk-queue-and-cache](decisions/files/disk-queue-and-cache.md): a disk that takes time, with Linux as the referee.
- [cost-of-observing](decisions/machine/cost-of-observing.md): samples that log their addresses, a ration for each program, and what the rations hid.
- [cheaper-translations](decisions/machine/cheaper-translations.md): shorter calls, returns and tests of the budget, and what bounds them.
- [renewing-translations](decisions/machine/renewing-translations.md): dropping translations now and then, so that hot code lies together.

## Around the core

- [reading-scenarios](decisions/scenario/reading-scenarios.md): YAML, graph files and errors that name their line.
- [corvid-client](decisions/scenario/corvid-client.md): the reference experiment's load generator.
- [picking-by-output](decisions/network/picking-by-output.md): killing whichever guest is the leader.
- [waiting-for-cues](decisions/network/waiting-for-cues.md): starting guests and faults by what has happened.
- [translating-compose](decisions/scenario/translating-compose.md): Compose files as scenarios, beside Docker Compose and nine public files.
- [handing-volumes-on](decisions/scenario/handing-volumes-on.md): copying a volume from a finished service over the simulated network.
- [sharing-a-cluster](decisions/kernel/sharing-a-cluster.md): bookings, spares, and a study's runs side by side.
- [shared-warm-ups](decisions/study/shared-warm-ups.md): running the past that a study's runs have in common only once.
- [winning-back-speed](releases/winning-back-speed.md): what counting and checking cost against 0.2.0, and what was won back.
- [one-name-each](decisions/cluster/one-name-each.md): the names that had two meanings.
- [release-0.2.0-figures](releases/release-0.2.0-figures.md): that release's speed and memory, beside its baselines.
- [earlier-figures](releases/earlier-figures.md): the figures of 0.3.0 and 0.7.0, on real hosts too.
- [figures-of-parts](releases/figures-of-parts.md): the speed and memory of single parts, up to 0.8.0.
- [release-0.9.0-figures](releases/release-0.9.0-figures.md): every run against 0.6.0.
- [whole-program-optimisation](decisions/engine/whole-program-optimisation.md): what optimising the worker at link time gains.
- [where-the-wall-time-went](decisions/engine/where-the-wall-time-went.md): sampling the hindmost worker, for `status`.
- [profiling-by-replay](decisions/cluster/profiling-by-replay.md): usage and stacks that change no guest.
- [verdicts](decisions/verdict/verdicts.md): where checks run, drawn events, and shrinking.
- [cheap-branches](decisions/study/cheap-branches.md): what many short runs from one state cost.

## The redesigns of 0.10.0

- [the-ledger-as-the-only-truth](decisions/cluster/the-ledger-as-the-only-truth.md): members, settings and custody, and which history prevails.
- [receipts](decisions/cluster/receipts.md): what has to be shown before anything is called saved.
- [after-a-failed-sync](decisions/files/after-a-failed-sync.md): why what reads well is not trusted.
- [holding-packets](decisions/network/holding-packets.md): a packet's fate, at the instant and place where it happens.
- [event-outcomes](decisions/scenario/event-outcomes.md): reporting what was applied.
- [verdicts-from-evidence](decisions/verdict/verdicts-from-evidence.md), [verdicts-and-their-inputs](decisions/verdict/verdicts-and-their-inputs.md) and [lines-by-writer](decisions/kernel/lines-by-writer.md): what "passed" rests on.
- [services-as-containers](decisions/scenario/services-as-containers.md): what a Compose service needs beyond a guest.
- [tests-changed-in-0.10.0](releases/tests-changed-in-0.10.0.md): each test that changed, and whether it is as strict.

## The work of 0.11.0

- [the-storm](decisions/cluster/the-storm.md) and [the-drill](decisions/cluster/the-drill.md): every fault with every command, in a model and on real processes.
- [fencing-loads](decisions/machine/fencing-loads.md): stopping wild pointers, and what that costs.
- [suites-beside-a-vm](decisions/vm/suites-beside-a-vm.md) and [one-kinds-bugs-on-the-other](decisions/kernel/one-kinds-bugs-on-the-other.md): each kind of guest as the other's referee.
- [three-prices-that-stay-wrong](decisions/machine/three-prices-that-stay-wrong.md) and [three-old-doubts](decisions/cluster/three-old-doubts.md): attempts that mended nothing.
- [dropped-promises-and-contradictions](releases/dropped-promises-and-contradictions.md), [loosened-checks-judged](releases/loosened-checks-judged.md) and [warnings-that-excuse](decisions/scenario/warnings-that-excuse.md): undoing what was weakened.
- [tests-changed-in-0.11.0](releases/tests-changed-in-0.11.0.md): each test that changed, and whether it is as strict.

## The work of 0.12.0

- [who-is-a-witness](decisions/verdict/who-is-a-witness.md): one rule for whom a check must hear.
- [tests-changed-in-0.12.0](releases/tests-changed-in-0.12.0.md): each test that changed, and whether it is as strict.

## Shelved work on top of 0.3.0

- [cost-of-a-packet](decisions/engine/cost-of-a-packet.md): twenty tries at a cheaper packet, and a way of measuring that lied.
- [pools-of-cores](decisions/engine/pools-of-cores.md): work stealing, which gained nothing.
- [turns-and-caches](decisions/engine/turns-and-caches.md): how many workers a small host gets.
- [cheaper-checkpoints](decisions/cluster/cheaper-checkpoints.md): storing the lines that changed.
- [placing-large-guests](decisions/cluster/placing-large-guests.md): plans that know the guests' sizes.
- [pauses-and-restarts](decisions/scenario/pauses-and-restarts.md): a pause outlasts a restart.

## Checks of the promises

- [list-of-promises](releases/list-of-promises.md): the list that each check is made against.
- [tests-changed-in-0.7.0](releases/tests-changed-in-0.7.0.md): a review of each changed test, and why one seed cannot judge an incast.
- [promise-checks](releases/promise-checks.md): each check's trials, and what broke.

## Left undone

[The known issues](../docs/known-issues.md) are what users meet. [The list of 0.13.0](releases/left-undone-at-0.13.0.md) also has the designs that are left to try.

## Bugs

Each entry says how the bug showed, its cause, the fix, the test, the tries that failed and the cost. The manual lists
[those that are open](../docs/known-issues.md). All the finders were models. A bug whose entry names none was found in the survey of
0.3.0, by [a check of the promises](releases/promise-checks.md), or by whoever was mending or trying to break the code around it.

[The index](index.md) lists them by area.
