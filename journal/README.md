# Journal

Each entry records a design decision or [a bug](#bugs). A decision's entry has the problem, the options that were tried with
their measurements, and why one won. Its figures are from when the decision was made. The current ones are in [docs/](../docs).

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
- [quiet-promises](quiet-promises.md): the limit of stores in a data centre, idle workers that promise to be quiet, and spinning.
- [the-critical-path](the-critical-path.md): two chores taken off corvid-dc's critical path, and the designs that gained nothing.
- [where-wan-spends-32-cores](where-wan-spends-32-cores.md): all the cores' time, and a dozen designs that gained little.
- [leaving-a-strangers-core](leaving-a-strangers-core.md): moving a worker whose core another program wants.
- [starting-wide](starting-wide.md): what more workers are worth, and when to move to fewer.

## 3. Each guest has its own kernel, called as a function

- [entering-the-kernel](entering-the-kernel.md): traps, rewritten call sites and saved registers.
- [guest-sockets](guest-sockets.md): sockets that never wait.
- [single-steps](single-steps.md): finding spin loops, and learning what to prefetch.
- [counting-instructions](counting-instructions.md): stopping any loop at a place that repeats, with no hardware counter.
- [inlining-calls](inlining-calls.md): what a call costs, and which ones to inline.
- [unseen-programs](unseen-programs.md): what programs that no test ran turned out to need.
- [ipv6-sockets](ipv6-sockets.md): `AF_INET6` on a stack that knows only IPv4.
- [timing-free-work](timing-free-work.md): loops that time computing, which takes no time.
- [telltales](telltales.md): the instructions, and the page, that would tell a guest of the real machine.
- [finding-differences-from-linux](finding-differences-from-linux.md): what found wrong system calls and crashes.
- [core-files](core-files.md): where a guest's core file goes, and why there is no live gdb.
- [io-uring](io-uring.md): requests as system calls without a thread.

## 4. Guests share their worker's address space

- [one-address-space](one-address-space.md): slots and arenas, measured against a process for each guest.
- [passing-the-turn](passing-the-turn.md): what host processes cost etcd and PostgreSQL, and what helped.
- [growing-with-the-work](growing-with-the-work.md): real programs against Linux, and costs that grew too fast.
- [roaming-processes](roaming-processes.md): programs that choose their own addresses.
- [waking-a-cold-guest](waking-a-cold-guest.md): prefetching a guest's kernel.
- [fetching-ahead](fetching-ahead.md): huge pages, a scout ahead of the packets, and how to see a gain of 1%.
- [cold-connections](cold-connections.md): the cache misses between a packet and its reader.
- [spacing-slots](spacing-slots.md): why no round offset leads from one guest's memory to another's.
- [sharing-low-addresses](sharing-low-addresses.md): fixed-address programs share a worker, with their low memory displaced.
- [which-process-the-worker-holds](which-process-the-worker-holds.md): moving a guest's processes into and out of the worker.
- [forking-into-remnants](forking-into-remnants.md): a fork takes over the host process that an earlier one left.
- [fresh-pages](fresh-pages.md): what a fresh page costs under a hypervisor that takes memory back.
- [one-frame-round-guest-code](one-frame-round-guest-code.md): no call of ours between a guest's loop and its code.

## 5. Real packets, real queues and real files

- [tcp-without-io](tcp-without-io.md): a TCP that is small when idle and linear under loss.
- [tcp-against-linux](tcp-against-linux.md): where it differed from Linux's, and what closed the gap.
- [connection-timers](connection-timers.md): exact near deadlines and lazy distant ones.
- [file-overlay](file-overlay.md): the host's files without the host's metadata.
- [power-loss](power-loss.md): what a killed guest loses.
- [packets-lost-at-guests](packets-lost-at-guests.md): the fate of a packet that a paused or dead guest loses.
- [background-and-hops](background-and-hops.md): traffic with no guests, and hops with no records.
- [disk-faults](disk-faults.md): torn writes, flipped bits and failed syncs, in each kind of guest.
- [jumbo-frames](jumbo-frames.md): one MTU for the whole network.
- [packing-images](packing-images.md): an image as one packed file that travels like any other.
- [holding-payloads](holding-payloads.md): where bulk streams spend their time, and packets that refer to the send buffer.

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
- [refilling-hosts](refilling-hosts.md): the results folder as a third copy, claims from one count, and why parity stays.
- [standstills](standstills.md): checkpoints that skip cold pages and are written in the background, permits, and a run's start and end.
- [files-on-disk](files-on-disk.md): mapped files as a cache, and checkpoints that borrow their blocks.
- [replaying-a-lost-host](replaying-a-lost-host.md): repeating only what was lost, against frequent checkpoints.
- [relaying-bulk-traffic](relaying-bulk-traffic.md): how much is kept for replays, and where a relay's time goes.
- [limits-of-checkpoints](limits-of-checkpoints.md): the least disk for two copies, and why holes and a quicker encoder lose.
- [local-pieces](local-pieces.md): restoring a worker from a few pieces.
- [a-workers-share](a-workers-share.md): what a worker holds of a large scenario.
- [clerks](clerks.md): commits that only seven hosts sync.
- [bookmarks](bookmarks.md): resuming without reading the whole past.
- [an-agents-threads](an-agents-threads.md): serving any number of hosts with a few threads.
- [hosts-that-come-and-go](hosts-that-come-and-go.md): racks, drains, and members that change within an epoch.
- [detached-runs](detached-runs.md): a coordinator on the hosts, and its successor.
- [real-code-in-schedules](real-code-in-schedules.md): the real agent and commands over a fake disk, clock and network.
- [ten-times-on-real-hosts](ten-times-on-real-hosts.md): ten cells on 80 machines, and 600 OSDs on 40.
- [ceph-on-real-hosts](ceph-on-real-hosts.md): 600 OSDs through faults, workers for shared ports, and plans that do not chase noise.
- [a-thousand-voters](a-thousand-voters.md): the roll call's limit, and what was tried.

## 7. Computing and disks take time, counted from the guest's own execution

- [translating-always](translating-always.md): one shared copy of each file's code, with the count in a register.
- [translating-free](translating-free.md): `cpu: free` from translations, and `measured` as it is.
- [pricing-instructions](pricing-instructions.md): blocks' prices, and correcting them with sampled caches and branches.
- [pricing-the-kernel](pricing-the-kernel.md): one profile of prices that add up, and calibrating on a busy machine.
- [counting-pages](counting-pages.md): counts of touched pages that repeat across hosts and checkpoints.
- [sharing-a-guests-cores](sharing-a-guests-cores.md): a fair scheduler for several cores, when code runs at once and pays afterwards.
- [disk-queue-and-cache](disk-queue-and-cache.md): a disk that takes time, with Linux as the referee.
- [cost-of-observing](cost-of-observing.md): samples that log their addresses, a ration for each program, and what the rations hid.
- [cheaper-translations](cheaper-translations.md): shorter calls, returns and tests of the budget, and what bounds them.
- [renewing-translations](renewing-translations.md): dropping translations now and then, so that hot code lies together.

## Around the core

- [reading-scenarios](reading-scenarios.md): YAML, graph files and errors that name their line.
- [corvid-client](corvid-client.md): the reference experiment's load generator.
- [picking-by-output](picking-by-output.md): killing whichever guest is the leader.
- [waiting-for-cues](waiting-for-cues.md): starting guests and faults by what has happened.
- [translating-compose](translating-compose.md): Compose files as scenarios, beside Docker Compose and nine public files.
- [handing-volumes-on](handing-volumes-on.md): copying a volume from a finished service over the simulated network.
- [sharing-a-cluster](sharing-a-cluster.md): bookings, spares, and a study's runs side by side.
- [shared-warm-ups](shared-warm-ups.md): running the past that a study's runs have in common only once.
- [winning-back-speed](winning-back-speed.md): what counting and checking cost against 0.2.0, and what was won back.
- [one-name-each](one-name-each.md): the names that had two meanings.
- [release-0.2.0-figures](release-0.2.0-figures.md): that release's speed and memory, beside its baselines.
- [earlier-figures](earlier-figures.md): the figures of 0.3.0 and 0.7.0, on real hosts too.
- [figures-of-parts](figures-of-parts.md): the speed and memory of single parts, up to 0.8.0.
- [release-0.9.0-figures](release-0.9.0-figures.md): every run against 0.6.0.
- [whole-program-optimisation](whole-program-optimisation.md): what optimising the worker at link time gains.
- [where-the-wall-time-went](where-the-wall-time-went.md): sampling the hindmost worker, for `status`.
- [profiling-by-replay](profiling-by-replay.md): usage and stacks that change no guest.
- [verdicts](verdicts.md): where checks run, drawn events, and shrinking.
- [cheap-branches](cheap-branches.md): what many short runs from one state cost.

## The redesigns of 0.10.0

- [the-ledger-as-the-only-truth](the-ledger-as-the-only-truth.md): members, settings and custody, and which history prevails.
- [receipts](receipts.md): what has to be shown before anything is called saved.
- [after-a-failed-sync](after-a-failed-sync.md): why what reads well is not trusted.
- [holding-packets](holding-packets.md): a packet's fate, at the instant and place where it happens.
- [event-outcomes](event-outcomes.md): reporting what was applied.
- [verdicts-from-evidence](verdicts-from-evidence.md), [verdicts-and-their-inputs](verdicts-and-their-inputs.md) and [lines-by-writer](lines-by-writer.md): what "passed" rests on.
- [services-as-containers](services-as-containers.md): what a Compose service needs beyond a guest.
- [tests-changed-in-0.10.0](tests-changed-in-0.10.0.md): each test that changed, and whether it is as strict.

## The work of 0.11.0

- [the-storm](the-storm.md) and [the-drill](the-drill.md): every fault with every command, in a model and on real processes.
- [fencing-loads](fencing-loads.md): stopping wild pointers, and what that costs.
- [suites-beside-a-vm](suites-beside-a-vm.md) and [one-kinds-bugs-on-the-other](one-kinds-bugs-on-the-other.md): each kind of guest as the other's referee.
- [three-prices-that-stay-wrong](three-prices-that-stay-wrong.md) and [three-old-doubts](three-old-doubts.md): attempts that mended nothing.
- [dropped-promises-and-contradictions](dropped-promises-and-contradictions.md), [loosened-checks-judged](loosened-checks-judged.md) and [warnings-that-excuse](warnings-that-excuse.md): undoing what was weakened.
- [tests-changed-in-0.11.0](tests-changed-in-0.11.0.md): each test that changed, and whether it is as strict.

## The work of 0.12.0

- [who-is-a-witness](who-is-a-witness.md): one rule for whom a check must hear.
- [tests-changed-in-0.12.0](tests-changed-in-0.12.0.md): each test that changed, and whether it is as strict.

## Shelved work on top of 0.3.0

- [cost-of-a-packet](cost-of-a-packet.md): twenty tries at a cheaper packet, and a way of measuring that lied.
- [pools-of-cores](pools-of-cores.md): work stealing, which gained nothing.
- [turns-and-caches](turns-and-caches.md): how many workers a small host gets.
- [cheaper-checkpoints](cheaper-checkpoints.md): storing the lines that changed.
- [placing-large-guests](placing-large-guests.md): plans that know the guests' sizes.
- [pauses-and-restarts](pauses-and-restarts.md): a pause outlasts a restart.

## Checks of the promises

- [list-of-promises](list-of-promises.md): the list that each check is made against.
- [tests-changed-in-0.7.0](tests-changed-in-0.7.0.md): a review of each changed test, and why one seed cannot judge an incast.
- [promise-checks](promise-checks.md): each check's trials, and what broke.

## Left undone

[Performance](../docs/performance.md) says which targets are missed.

Of the fixes since 0.9.0, worst first. The README's known issues have expected failures, and these have none.

- **The storm has never run 100,000 seeds clean.** On 0.12.0, 10 of 173,250 failed, and the causes of four are mended. These seeds are 0.12.0's. In 141226 both copies lie in one rack, since a host that never answered has no machine id.
  In 243648 a drained host votes again, in 220742 `resume --detach` loses to the running coordinator, and in 165888 `hosts add` refuses a moved host. 150277 and 265022 may be the storm's own mistakes.
  The storm finds 24 of the 27 bugs of 0.9.0 that were put back. On seeds 9, 10, 12 and 17, the test of a host that is taken back fails: a released agent exits with 1 while another host is silent.
- **Racks:** an agent that moves to another rack with its data and its address keeps its old rack, so both copies can lie in one. So can they if an empty machine with a new or cloned id takes a silent host's address,
  or if a `resume` is the first to see that two hosts have swapped addresses. An empty clone of a drained host stays out until `hosts add`, which is a regression.
  A fix was built in which such a host's rack is in doubt, and counts as no second rack. It passed the tests of schedules. It was left out, since it changes hosts' data, and neither its migration nor a tester had been tried.
- **By reading only:** while a voter is silent, `collect` calls saved what one clerk proves. If that clerk is then lost, it may give one commit less.
- **Verdicts:** a study passes with another study's run in place of its own. So does a run whose killed `warn` client boots just before the end, or whose complaint is still in a slow pipe.
  Sound runs fail if a server is killed over 10 s into its shutdown, if a client finishes just after a `SIGHUP`, or if it renames its report beside a server. The seeded test of disturbed runs draws no client with `warn`.
- **The network:** a trickle of background traffic that joins a heavy flow makes all of it queue twice, for 70% more delay. Cross traffic on one of two parallel paths delays 10% too little, which is a regression.
  With a receive buffer of 4 KiB or less, TCP takes 19 to 50% less time than in a VM. Several `exec`s that a pause put off are listed as "a, a, a".
  The VMs' side of TCP's tables is still 0.10.0's. 9 of 112 drawn networks with events have under a fifth of 0.9.0's lookahead.
- **Guests:** `fio` [starts slowly in a VM](fio-starts-slowly-in-a-vm.md). Under `cpu: measured`, `rdrand` is the host's. A process guest gives some errors before `EROFS`, and ignores `protected_hardlinks`. A container can rename its `/etc/hosts`.
  [The suites' entry](suites-beside-a-vm.md) has smaller ones. Btrfs, and Java's and OpenSSL's suites, were not tried. In a VM, old bytes came back in a file that grew after a kill, which may be ext4's own doing.
- **The cluster:** `collect`, `attach`, `stop` and `hosts` call hosts that `--cluster` lacks, on purpose. `collect` knows its own earlier warnings by their text, and a study reads blamed hosts from a log.
  A host that is down when a study releases a run exits with 1 at `SIGTERM`. `cause` in the summary has no test.
- **Interrupts:** one of `collect` can leave `files.next`. A `SIGHUP` just as `run` starts can leave a folder that neither `run` nor `resume` takes.
- **Seen once:** a trial of `shrink` got "Connection reset by peer" from its own new agent. A `collect` with 16 descriptors reported a loss.
  A `resume` took `localhost` from an earlier `attach`'s cluster file.
- **Warnings that still excuse a difference:** Compose's `tty` and `dns`, and a shared writable file. [The list](warnings-that-excuse.md) has the rest.
- **Not tried:** real AMX, the systemd unit, the kernel's OOM killer on an agent, and Python's Antithesis SDK since 0.10.0.
- **Tests:** of 0.13.0's fixes, only that of verdicts had a further tester. The testers of 0.12.0 had much less than an hour each, and that of the cluster six minutes. Most new tests were looped fewer than 20 times.
  `test_a_host_is_lost_while_disks_are_half_full` once ran out of its 300 s at a load of 140, and its folder was not kept. 0.11.0 took 174 s at a load of 40 to 100.
  The test of a reader that wakes late is [looser on timeouts](tests-changed-in-0.12.0.md) than its first form, which failed on 15 of 32 seeds.

Of large state and faults:

- **corvid-ceph on real hosts** needed a `window`, guests pinned to hosts, and its OSDs' files left out of the results. The balancer's plans for it are still uneven.
  [The entry](ceph-on-real-hosts.md) has what is left to try.
- **Checkpoints:** shared memory, live forks, first checkpoints and hosts without spare cores stop the clock too long. Shared memory may have become slower. Peak disk passes 2.5 times
  the state once about 2% of it changes. Random loads from a mapped file of twice its cache take twice 0.7.0's time. Btrfs was not tried, and CI tries no shared blocks.
- **Replay** does not spread a lost share over several hosts or cores, nor work with up to four local hosts, nor serve a drain. Until the first checkpoint, relays take a tenth more CPU time than 0.6.0's.
- **Two failures are unexplained,** and never came again after [the hang](bug-a-second-stand-in-held-back-its-clocks.md) was mended: one of a test of replays, whose output was lost, and one hung schedule.
- **The code has not become smaller.** Room still has several thresholds. Rehearsals and the model in tests/cluster were measured, and earn their places.
- A rack with half of the hosts takes the majority with it. A study cannot be detached, and a takeover reads all the logs and has not been timed.

Of scale:

- **Ten cells** wait for whichever host is slowest at the moment. **Voters** must answer for each 100 ms of virtual time; a tree for the roll call is left to try.
- Records still pass through the coordinator before a commit, every host still gets the whole scenario, and every pair of near hosts keeps a connection.
- The coordinator grows by 50 KB with each recovery, and the logs with the square of their number. A run beside 39 voters may have become slower.

Of answers:

- Each branch still starts an agent, for 0.3 s. One agent for a study is left to try.
- The real Antithesis SDKs and Porcupine were tried by hand only, and the example has a checker of its own. `profile` of Rust was too.
- `--from` starts at time 0 for a new `when`, `last_printed`, address or faster link. VMs cannot be saved or profiled, and report no assertions.
- `profile` counts a function without loops as its caller, if it is called through a pointer.

Of speed, these designs are left to try:

- **corvid-dc:** using all 32 cores, for 7% [by a replay](the-critical-path.md); earliest outputs and running past the horizon, for 2 to 3% each.
- **corvid-wan:** workers for the ring's ports, handing cores to near workers, and payloads by reference. Most of [its failed designs](where-wan-spends-32-cores.md) have figures but no commit.
- **The plan:** splitting a hot site, moves that cost milliseconds, turns that keep caches warm, and a prediction for stores. Short idle runs are up to 1.9 times
  slower than on one core. The mesh now gets 16 workers, and may be no faster than on 8. At a load average of 100, runs with microseconds of lookahead are 1.4 times slower than in 0.7.0, untraced.
- **The mesh:** 1,000 nodes have not run to the end.
- **Translations** are not shared among workers, a full store still drops them all, and writes to generated code are no cheaper. Passing the turn is a sixth of PostgreSQL.
  `cpu: free` is still slower than in 0.6.0 for pure computing. The agent and coordinator still take 5% of a core.
- **Bulk TCP** is still copied between workers, and for any guest that has had a host process.
- **Checkpoints** without spare cores still stop the clock for 0.85 s a changed GB. Only one Linux version was tried.
- **Accuracy** was checked against recorded native times, and the plots were not redrawn. Its TCP figures predate two small changes to TCP. awk, perl and g++ are 7 to 13% dearer than in 0.7.0, and further from Linux.
- **Measuring:** many rows are still 0.8.0's, and 0.6.0 ran the three stores once. corvid-dc's ratio is 6% lower than 0.8.0's, and its trace 10% larger than 0.6.0's; neither is traced.

Of 0.7.0's work:

- **The README's known issues.** Short spells of misses, and locks whose waiters count, had attempts that failed. A slow, finite walk in a free VM is a regression.
- **Parity stays,** so the cluster's code grew. A plain `resume` on rolled-back disks repeats, and does not refill.
  `seed_choice.cpp` has two checks that overlap.
- **ext4** keeps the unsynced bytes of a page at which a file was truncated or extended, and a process guest does not: following it broke the promise that
  unsynced bytes are lost, and was taken out. Writes beside syncs take 0.3 to 1.7 times a VM's.
- **Images:** no published Alpine or distroless image was tried, only ones made of Debian's musl, busybox and gosu. There is no `/proc` in a `chroot`, and no file capabilities.
  Studies with a rebuilt image, and moves with one, have had little testing.
- **Compose:** a service that fills a volume does not see files that only a later one's image has there. Neither
  the Ceph example nor Patroni's runs in CI, and their `make-image` scripts were not run as written.
- **Not built:** a second NIC, a buffer that a rack's downlinks share, routers' ICMP errors, and the parts of `io_uring` that the manual lists.
- **Tests:** about 50 templates and fragments of C are still strings in `tests/e2e`. Many new tests were looped fewer than 20 times, and only under load. NFS, cgroup v1
  and the global memory settings were tried through mocks. At a load average of 170, two fault tests ran out of patience; both passed at 100.

## Bugs

Each entry says how the bug showed, its cause, the fix, the test, the tries that failed and the cost. The README lists
[those that are open](../README.md#known-issues). All the finders were models. A bug whose entry names none was found in the survey of
0.3.0, by [a check of the promises](promise-checks.md), or by whoever was mending or trying to break the code around it.

- [A `cp -al` backup went on changing with its run](bug-a-backup-of-hard-links-went-on-changing.md)
- [A wild `bts` on a global changed another guest](bug-a-bit-offset-passed-the-fence.md)
- [A caretaker outbid a `resume`](bug-a-caretaker-outbid-a-resume.md)
- [A checkpoint that was still being written took the room that guests needed](bug-a-checkpoint-being-written-took-guests-room.md)
- [A checkpoint outlived its run](bug-a-checkpoint-outlived-its-run.md)
- [A forked child had no faults of its own on mapped files](bug-a-childs-file-faults-were-free.md)
- [A client that was paused until its `stop` passed](bug-a-client-paused-until-its-stop-passed.md)
- [A collector missed the pointers in AVX-512's registers](bug-a-collector-missed-wide-registers.md)
- [A command outlived a crash, and was listed when it had not run](bug-a-command-outlived-a-crash-in-a-pause.md)
- [Beside a copy of one disk, nobody took a run over](bug-a-copied-disk-stopped-all-takeovers.md)
- [A copy that was made in mid-run did not read](bug-a-copy-made-in-mid-run-did-not-read.md)
- [A `when` on a link made a run on five hosts up to 300 times slower](bug-a-cued-link-took-the-lookahead.md)
- [A damaged last copy lost the run](bug-a-damaged-last-copy-lost-the-run.md)
- [A worker's death was taken for a cut](bug-a-dead-worker-was-taken-for-a-cut.md)
- [A deposed coordinator ended its successor's run](bug-a-deposed-coordinator-ended-its-successors-run.md)
- [A deputy's results filled its host's disk](bug-a-deputys-results-filled-its-disk.md)
- [A detached run that saves a state never ended](bug-a-detached-save-never-ended.md)
- [A drain that overlapped the loss of a rack took the majority](bug-a-drain-beside-a-silent-rack-took-the-majority.md)
- [A drain of a drained host's old address drained nothing](bug-a-drain-by-address-drained-nothing.md)
- [A drain of the coordinator called the run over](bug-a-drain-of-the-coordinator-called-the-run-over.md)
- [A drain of the coordinating host returned before the hand-over](bug-a-drain-returned-before-the-hand-over.md)
- [A drained disk was forgotten, and voted again](bug-a-drained-disk-was-forgotten.md)
- [A drained host was forgotten, and kept its checkpoint](bug-a-drained-host-was-forgotten-and-kept-its-checkpoint.md)
- [A host that was drained while it hung woke as a member](bug-a-drained-host-woke-as-a-member.md)
- [A duel left a `resume` on two votes](bug-a-duel-left-a-resume-on-two-votes.md)
- [A failed `resume --as-new-run` released its hosts from the old run](bug-a-failed-new-run-released-the-old-one.md)
- [After a failed `resume`, a folder learnt of no new hosts](bug-a-failed-resume-stopped-the-hints.md)
- [A failed sync at a run's end was forgotten](bug-a-failed-sync-at-the-end-was-forgotten.md)
- [While no checkpoint fitted, a host that kept failing kept the run at its start](bug-a-failing-host-kept-the-run-at-its-start.md)
- [A fast plan kept guests on a disk that was filling](bug-a-fast-plan-kept-a-disk-full.md)
- [A guest vouched for each of its processes](bug-a-guest-vouched-for-its-processes.md)
- [A coordinator that one host still heard held up the run](bug-a-half-cut-coordinator-held-the-run.md)
- [A disk that a `when` or a pick healed stayed stalled](bug-a-healed-disk-stayed-stalled.md)
- [A drain or Ctrl-C in the last 100 ms hung the run](bug-a-held-worker-finished.md)
- [A host could not be added again at a new address](bug-a-host-could-not-be-added-at-a-new-address.md)
- [A host that was lost in its drain ended all saving](bug-a-host-lost-in-its-drain-ended-saving.md)
- [A host that was taken back exited with 0](bug-a-host-that-was-taken-back-exited-with-0.md)
- [While checkpoints did not fit, a host that had restarted was never taken back](bug-a-host-was-not-taken-back-without-a-checkpoint.md)
- [A hung mount under a large file held a run's ending for good](bug-a-hung-mount-held-the-ending.md)
- [A key deep in an archive was sent to the guests](bug-a-key-deep-in-a-sent-archive-passed.md)
- [A key deep in an image's archive reached the guests](bug-a-key-deep-in-an-images-archive-passed.md)
- [A kill lost a page that ext4 had zeroed in part](bug-a-kill-lost-a-partly-zeroed-page.md)
- [A later kill undid a failure](bug-a-kill-undid-a-failure.md)
- [A late prune removed a pack that a repair had just brought](bug-a-late-prune-took-a-repaired-pack.md)
- [A later pick seemed to change a state's past](bug-a-later-pick-changed-a-states-past.md)
- [`collect` took a host that had been left out for a second history](bug-a-left-out-host-was-called-a-second-history.md)
- [A link's line in the summary hid its fault](bug-a-links-line-hid-its-fault.md)
- [A local host that was added again stayed drained](bug-a-local-host-that-was-added-again-stayed-drained.md)
- [A copy with another log's frames was collected as the run's](bug-a-log-was-read-without-its-checksum.md)
- [A relay's message of over 1 GiB killed its agent](bug-a-long-relay-message-killed-an-agent.md)
- [A lost host that had been added could not be left out](bug-a-lost-added-host-could-not-be-left-out.md)
- [`--save` did not outlast a lost host](bug-a-lost-host-interrupted-a-save.md)
- [Whether a masked wild load faulted depended on placement](bug-a-masked-wild-load-depended-on-placement.md)
- [A measured run failed for two histories, though only one had saved](bug-a-measured-run-failed-for-a-history-that-had-saved-nothing.md)
- [A member at a drained host's address was ignored](bug-a-member-at-a-drained-address-was-ignored.md)
- [A move could take a test's fault away](bug-a-move-took-a-tests-fault-away.md)
- [A host that had moved kept its old rack, or could not come back](bug-a-moved-host-kept-its-old-rack.md)
- [A host that had just moved was refused as its own twin](bug-a-moved-host-was-refused-as-its-own-twin.md)
- [A name moved while another kill still held its guest](bug-a-name-moved-while-another-kill-held-its-guest.md)
- [A name moved to an address that its guest did not have](bug-a-name-moved-without-its-guest.md)
- [A run failed at a needed host's fifth fault](bug-a-needed-host-was-not-awaited.md)
- [A new run from time 0 forgot the logs that were left](bug-a-new-run-from-time-0-forgot-the-logs.md)
- [`hosts add` was refused because another host was paused](bug-a-paused-host-made-an-addition-fail.md)
- [With `cpu: measured` and `last_printed`, a crash failed the run](bug-a-pick-was-called-a-different-repeat.md)
- [A power cut forgot a drain](bug-a-power-cut-forgot-a-drain.md)
- [A power cut made a results folder forget the added hosts](bug-a-power-cut-lost-the-added-hosts.md)
- [A rack that was cut off stopped a run for minutes](bug-a-rack-that-is-cut-off-stops-a-run-for-minutes.md)
- [A host at another's address got that one's rack](bug-a-rack-went-with-the-address.md)
- [A folder's read-only second place missed its writes](bug-a-read-only-second-place-missed-writes.md)
- [The cluster file of `attach` or `collect` changed the next `resume`](bug-a-readers-cluster-file-changed-the-next-resume.md)
- [A host that `hosts add` had refused counted in the majority](bug-a-refused-host-counted-in-the-majority.md)
- [A resume without a majority changed the folder's cluster file](bug-a-refused-resume-changed-the-cluster-file.md)
- [A refused resume stopped a detached run](bug-a-refused-resume-stopped-a-detached-run.md)
- [A run that was refused stayed on its hosts](bug-a-refused-run-stayed-on-its-hosts.md)
- [A replay that was rehearsed gave two checkpoints one number](bug-a-rehearsed-replay-reused-a-checkpoints-number.md)
- [A relay held any backlog in memory](bug-a-relay-held-any-backlog.md)
- [A repair copied part of a growing log, and its keeper was left out](bug-a-repair-copied-a-growing-log.md)
- [A repeat from time 0 removed the only way on](bug-a-repeat-removed-the-only-way-on.md)
- [A container's restart kept additions to /etc/hosts](bug-a-restart-kept-additions-to-hosts.md)
- [A restarted coordinator drained itself for ever](bug-a-restarted-coordinator-drained-itself-for-ever.md)
- [A `resume` lost to the coordinator that it had stopped](bug-a-resume-lost-to-the-coordinator-that-it-stopped.md)
- [Disks that lost only their last commit took back what was saved](bug-a-rollback-of-one-commit-went-unseen.md)
- [A detached run that did not fit tried for minutes, and said only `recovering`](bug-a-run-waited-for-room-in-silence.md)
- [A whole `collect` kept the failure of an earlier one](bug-a-second-collect-kept-a-false-loss.md)
- [After two replays in a row, a run could stand still for ever](bug-a-second-stand-in-held-back-its-clocks.md)
- [A Shadow host's processes with one `start_time` raced](bug-a-shadow-hosts-processes-raced.md)
- [A synchronous write that ended short was never synced](bug-a-short-synchronous-write-was-not-synced.md)
- [Shutting a whole cluster down left its run on two votes](bug-a-shutdown-left-a-run-on-two-votes.md)
- [`--run ID/` wrecked a live run](bug-a-slash-after-an-id-wrecked-the-run.md)
- [A slow disk outlasted its `for`](bug-a-slow-disk-outlasted-its-for.md)
- [With `cpu: measured`, a slow results disk dropped records](bug-a-slow-results-disk-dropped-records.md)
- [A small guest's mapped files took more of its host than half its memory](bug-a-small-guest-took-64-mib-of-cache.md)
- [A snapshot of one of two hosts elected itself](bug-a-snapshot-of-one-of-two-hosts-elected-itself.md)
- [A staggered restart ended a detached run](bug-a-staggered-restart-ended-a-detached-run.md)
- [A disk that stalled in a join failed a `resume`](bug-a-stall-in-a-join-failed-resume.md)
- [A stopped process held up others that shared its file](bug-a-stopped-writer-held-up-others.md)
- [A study kept runs whose sync had failed, and removed sound ones](bug-a-study-kept-runs-whose-sync-failed.md)
- [A study of a Compose file mixed two builds of an image](bug-a-study-mixed-two-builds-of-an-image.md)
- [A study that was moved with its scenario was refused](bug-a-study-that-moved-with-its-scenario-was-refused.md)
- [A study's logs showed guests' output to every user](bug-a-studys-logs-were-public.md)
- [A study's replaced runs kept their agents from exiting with 0](bug-a-studys-replaced-runs-held-their-hosts.md)
- [A study's run was called completed before it was synced](bug-a-studys-run-completed-before-its-sync.md)
- [The summary had the noise of a sum, and a check that of a mean](bug-a-summary-had-the-noise-of-a-sum.md)
- [A power loss took an `fallocate` that ext4 had committed](bug-a-synced-fallocate-was-lost.md)
- [A takeover forgot the settings, and the hosts' names and roles](bug-a-takeover-forgot-the-settings.md)
- [A test used an instruction that Intel's CPUs lack](bug-a-test-used-an-instruction-that-intel-lacks.md)
- [The host's timer cleared a guest's ID flag](bug-a-tick-cleared-the-id-flag.md)
- [A VM could not open its output to read as well](bug-a-vm-could-not-open-its-output-to-read.md)
- [A VM did not resolve a name with a final dot](bug-a-vm-knew-no-final-dot.md)
- [A VM's seccomp filter was told an address in the kernel](bug-a-vms-filter-gets-a-kernel-address.md)
- [A VM's given files had another device than their folder, and another inode in its listing](bug-a-vms-given-files-had-other-numbers.md)
- [A VM's given files did not keep to its disk's settings](bug-a-vms-given-files-missed-the-disk.md)
- [A VM's mapped pages were too cheap](bug-a-vms-mapped-pages-were-cheap.md)
- [A VM's overlay lost data that ext4 keeps](bug-a-vms-overlay-showed-through.md)
- [A VM's script did not start on a failing disk](bug-a-vms-script-did-not-start-on-a-failing-disk.md)
- [A VM's wild pointers read the host's stack and clock](bug-a-vms-wild-pointers-read-the-host.md)
- [In a VM, a write parted a file from its hard links](bug-a-vms-write-parted-hard-links.md)
- [A volume's files stayed linked to the image's](bug-a-volume-stayed-linked-to-its-image.md)
- [A detached run that only had to wait was ended](bug-a-waiting-run-was-ended.md)
- [A wiped host's copy still counted](bug-a-wiped-hosts-copy-still-counted.md)
- [Records that were never saved bound the epochs after them](bug-abandoned-ending-becomes-the-result.md)
- [Added runs spoke for the whole study](bug-added-runs-spoke-for-a-study.md)
- [`hosts add` of a host behind a firewall never returned](bug-adding-a-cut-off-host-never-returned.md)
- [An addition to a study changed the hosts of its waiting runs](bug-addition-changed-the-hosts-of-waiting-runs.md)
- [An agent aborted when a real-time signal killed its worker](bug-agent-aborts-on-a-real-time-signal.md)
- [`resume` made two hosts of an agent that was listed twice](bug-agent-listed-twice.md)
- [A local agent made a moved results folder again](bug-agent-made-a-moved-folder-again.md)
- [AIO ignored `RWF_APPEND`, so records overwrote each other](bug-aio-ignored-rwf-append.md)
- [A name reached the wrong service, or none](bug-alias-reached-wrong-service.md)
- [`hosts add` took a host that no other could call](bug-an-added-host-was-probed-one-way.md)
- [An addition at a drained host's address forgot that host](bug-an-addition-forgot-a-drained-disk.md)
- [An addition was reported before the folder knew of it](bug-an-addition-was-reported-before-the-folder-knew.md)
- [An event whose pick found nobody still did the rest](bug-an-empty-pick-left-the-rest-of-its-event.md)
- [Ctrl-C waited for a whole replay](bug-an-interrupt-waited-for-a-replay.md)
- [An old disk and an empty one saved a second history](bug-an-old-disk-and-an-empty-one-saved-a-second-history.md)
- [An unfinished run of an older build made every SIGTERM fail](bug-an-older-builds-run-made-sigterm-fail.md)
- [`resume` called an added host that its cluster file left out](bug-an-omitted-host-was-still-called.md)
- [An unfinished run showed parts of rows, no events, or too late an end](bug-an-unfinished-run-showed-parts-of-rows.md)
- [What a kernel answered by itself left before the work on it had passed](bug-answers-left-before-their-work.md)
- [Any sync saved other files' names](bug-any-sync-saved-all-names.md)
- [Gigabytes of messages of one size, and then of another, failed the run](bug-arena-kept-freed-blocks-for-one-size.md)
- [An assertion was dated by a later report](bug-assertion-had-a-later-time.md)
- [`attach` passed a gutted folder, and overlooked rolled-back hosts](bug-attach-believed-its-folder-and-the-hosts.md)
- [`attach` forgot the added hosts during a takeover](bug-attach-forgot-the-added-hosts-in-a-takeover.md)
- [Attach gave no backtrace](bug-attach-gave-no-backtrace.md)
- [Attach hung after the hosts got new addresses](bug-attach-hung-after-hosts-got-new-addresses.md)
- [After `attach`, `saved_until_ns` passed what the folder had, and then went back](bug-attach-took-saved-until-back.md)
- [AVX-512's registers were lost or ignored](bug-avx512-state-was-lost.md)
- [Background traffic on a link that an event had changed differed after a restore](bug-background-after-a-restore.md)
- [Background traffic queued again after a faster link, and outran its links](bug-background-queued-again-after-a-fast-link.md)
- [Background traffic queued again after joined or parallel links, and after an event](bug-background-queued-again-after-joins-and-events.md)
- [Background traffic queued again at each hop](bug-background-queued-again-at-each-hop.md)
- [Background traffic gave wrong queues and losses](bug-background-queues-and-losses.md)
- [Background traffic was not divided evenly among its paths](bug-background-was-divided-by-router.md)
- [A guest's crash left the run `running` for ever](bug-backtrace-meets-a-closed-folder.md)
- [A backup by hard links failed a live run's host, and then changed](bug-backup-failed-a-live-host.md)
- [A change of `bandwidth` overwrote `upload`](bug-bandwidth-overwrote-upload.md)
- [`recvmmsg` lost the bytes of a message that was not whole](bug-batch-dropped-a-partial-message.md)
- [sendmmsg repeated bytes after a signal](bug-batch-repeats-bytes.md)
- [`recvmmsg` made a reset stream look cleanly ended](bug-batch-swallowed-an-error.md)
- [`recvmmsg`'s timeout hid a well-known hang](bug-batch-timeout-ended-a-wait.md)
- [After a rack had been away, both copies fell back into the other](bug-both-copies-fell-back-into-one-rack.md)
- [Both copies stayed on one machine after another machine's host was back](bug-both-copies-on-one-machine.md)
- [A briefly held lock limited other cores only in part](bug-brief-lock-limited-little.md)
- [A busy worker was taken for a cut link](bug-busy-worker-looked-like-a-cut.md)
- [Cache misses were free at first, and a few scattered lines were priced as memory](bug-cache-model-misprices-new-and-scattered-data.md)
- [After a pause, a process made one more call before a signal that had come during it](bug-call-came-before-a-signal-in-a-pause.md)
- [After a pause, a process made one more call before the signal of its own timer](bug-call-came-before-a-timer-in-a-pause.md)
- [A call acted before the disk had read its structure](bug-calls-acted-before-their-structures-were-read.md)
- [Calls that waited for the disk did not hold their file's position](bug-calls-did-not-hold-their-position.md)
- [A call read mapped holes for which `/dev/shm` had no room](bug-calls-read-holes-that-had-no-room.md)
- [A call got the bytes of a mapped page that the disk failed to read](bug-calls-read-pages-that-the-disk-cannot.md)
- [A write that was reported as cancelled had landed](bug-cancelled-write-had-landed.md)
- [The carry flag in a fault's frame depended on the neighbours](bug-carry-flag-depended-on-neighbours.md)
- [Writes kept set-id bits, and two smaller differences](bug-changes-lacked-side-effects.md)
- [A truncation landed in the middle of a write](bug-changes-landed-inside-a-write.md)
- [Cheap checkpoints blinded the balancer](bug-cheap-checkpoints-blinded-the-balancer.md)
- [A check passed although it had not heard from a client](bug-check-overlooked-a-client.md)
- [A checker's children outlived simclock](bug-checker-outlived-simclock.md)
- [The checker took a killed coordinator's last writes for a broken promise](bug-checker-took-a-ragged-end-for-a-fault.md)
- [A checkpoint just after a fork could change the result](bug-checkpoint-finished-a-fork-early.md)
- [A checkpoint took the room that guests' files needed](bug-checkpoint-takes-the-room-of-files.md)
- [A child process was started without its descriptors](bug-child-started-without-its-descriptors.md)
- [With standard output closed, progress went into a TLS connection](bug-closed-standard-streams.md)
- [A window that was closed for lack of memory stayed closed when there was memory again](bug-closed-window-outlasted-the-lack-of-memory.md)
- [Code that patched its own block ran the old bytes](bug-code-ran-its-old-bytes.md)
- [A call on a cold mapping stayed slow after the disk had recovered](bug-cold-mapping-outlasted-a-slow-disk.md)
- [`collect` called a detached run that had failed "interrupted"](bug-collect-called-a-failed-run-interrupted.md)
- [`collect` changed a metric that an earlier release had saved](bug-collect-changed-an-earlier-releases-metric.md)
- [`collect` counted copies that had rotted](bug-collect-counted-rotten-copies.md)
- [`collect` called records gone that lay on hosts with another key](bug-collect-did-not-name-refusing-hosts.md)
- [A `collect` that failed midway left a guest with part of its files](bug-collect-leaves-half-the-files.md)
- [`collect` found no run while a `resume` began](bug-collect-missed-a-setup-that-was-replaced.md)
- [`collect` called records lost that had moved](bug-collect-missed-copies-that-moved.md)
- [`collect` of a live run reported a lost ledger](bug-collect-of-a-live-run-reported-a-loss.md)
- [`collect` preferred a broken history to a whole one](bug-collect-preferred-a-broken-history.md)
- [`collect` removed what a user had put beside a guest's files](bug-collect-removed-a-users-files.md)
- [Each `collect` set a guest's folder aside once more](bug-collect-set-a-folder-aside-again.md)
- [`collect` called a ledger saved that only one host had](bug-collect-shows-an-uncommitted-ledger.md)
- [`collect` waited for a silent host once for each large file](bug-collect-waits-for-each-file.md)
- [The peer of a collected Unix socket was reset](bug-collected-socket-reset-its-peer.md)
- [A check's command passed a folder that lacked a file](bug-command-judged-a-damaged-folder.md)
- [Commands lost a run whose hosts had changed](bug-commands-lost-a-run-whose-hosts-had-changed.md)
- [Env files gave other values than in Compose](bug-compose-env-files-differed.md)
- [The events of a Compose file lost their dollar signs](bug-compose-events-lost-their-dollars.md)
- [Compose's limits on a disk, and its `umask`, were ignored with a warning](bug-compose-ignored-a-disks-limits.md)
- [Five Compose keys differed from Docker in silence](bug-compose-keys-misread.md)
- [Compose's networks, limits and open input did nothing](bug-compose-keys-that-bound-a-service-did-nothing.md)
- [Large unquoted numbers differed from Compose's](bug-compose-respelled-other-numbers.md)
- [One recovery left both copies of a pack on neighbours](bug-copies-on-neighbours.md)
- [`core_at` changed the run](bug-core-at-changed-the-run.md)
- [A core file made the host supply all of a program's shared memory](bug-core-file-fills-host.md)
- [A corked TCP sender crawled once its guest's buffers were used up](bug-corked-sender-crawled-without-memory.md)
- [A lock whose waiters count their rounds limited little](bug-counting-waiters-were-not-seen.md)
- [The C++ SDK's assertions were never heard](bug-cpp-sdk-was-never-heard.md)
- [A `crash` with a `for` never brought back a daemon](bug-crashed-daemon-never-came-back.md)
- [A host that was cut off from one peer lost its vote](bug-cut-off-host-loses-its-vote.md)
- [Damage late in a tape hid the start of a log](bug-damage-hid-the-start-of-a-log.md)
- [An agent's data was open to every user, and it took a folder that another user owned](bug-data-folder-open-to-others.md)
- [A data folder without hard links failed on large files, and a full one did not name the file](bug-data-folder-without-hard-links.md)
- [A loop whose data grew again was charged late](bug-data-that-grows-again-is-charged-late.md)
- [A blocked Unix datagram sender missed its wake-up](bug-datagram-sender-not-woken.md)
- [Decisions read the text of errors](bug-decisions-read-the-text-of-errors.md)
- [With a kill to come, deleted files filled the host's disk](bug-deleted-files-filled-the-host.md)
- [Deputies that killed their agents were tried for ever](bug-deputies-that-killed-their-agents-were-tried-for-ever.md)
- [Descriptors in flight outlived a kill](bug-descriptors-in-flight-never-close.md)
- [`resume --detach` left before the hosts had their logs back](bug-detach-left-before-the-refill.md)
- [Detaching lost the run's id in silence](bug-detach-lost-the-id-in-silence.md)
- [`--detach` succeeded though the hosts could not call each other](bug-detach-succeeded-though-the-hosts-could-not-meet.md)
- [What root did in `/dev` outlived a `kill`](bug-dev-outlived-a-kill.md)
- [`/dev/shm` had no size](bug-dev-shm-had-no-size.md)
- [`diff` and the digest called two runs the same, although one had lost packets](bug-diff-missed-packets-that-a-guest-never-got.md)
- [The digest had fates as they were first recorded, not as they ended](bug-digest-missed-final-fates.md)
- [Opening a file into a ring's slot dropped its locks](bug-direct-open-dropped-locks.md)
- [Sectors that were written directly survived as a hole](bug-direct-sectors-survived-as-a-hole.md)
- [A direct read showed pages that the disk never took](bug-direct-transfers-saw-failed-pages.md)
- [A disk that failed as the first workers started refused the run](bug-disk-fault-at-the-start-refused-the-run.md)
- [`network_mode: bridge` joined the project's network](bug-dockers-bridge-was-the-default-network.md)
- [A host that was told twice to hold wrote its checkpoint twice](bug-doubled-hold-rewrote-a-checkpoint.md)
- [Code that could not be rewritten got the host's answers](bug-doubtful-code-saw-the-host.md)
- [A change of `clock.drift` bent the waits for the disk and the uplink](bug-drift-bent-the-disk.md)
- [Packets were shown as dropped after the run had ended](bug-drops-after-the-end-were-shown.md)
- [An earlier boot spoke for one that was killed](bug-earlier-boot-spoke-for-a-later-one.md)
- [Early write-back flooded the disk, and waiting for it returned at once](bug-early-write-back-flooded-the-disk.md)
- [A changed verdict in the summary was believed](bug-edited-verdict-was-believed.md)
- [Emptying old scratch files followed a link](bug-emptying-scratch-followed-a-link.md)
- [The run's end cut a child's number](bug-end-cut-a-childs-number.md)
- [A run was `ended` before its results were whole](bug-ended-before-the-results-were-whole.md)
- [An endless walk over scattered pages is called stuck late](bug-endless-scattered-walk-is-called-stuck-late.md)
- [Transfers that began on the same nanosecond still lost other segments than Linux's](bug-equal-starts-still-lost-other-segments.md)
- [Hosts whose disks were all equally slow were left out in turn](bug-equally-slow-disks-were-left-out-in-turn.md)
- [The example of a cut-off etcd leader, and its test, assumed one round of election](bug-etcd-test-assumes-one-round.md)
- [An even split failed a run whose coordinator reached every host](bug-even-split-runs-out-of-cuts.md)
- [An event that found nothing to act on vanished, or was listed as done](bug-event-that-found-nothing-vanished.md)
- [A throttled link and a slowed CPU outlasted their events](bug-events-outlasted-their-ends.md)
- [Every host called one survivor at once](bug-every-host-called-one-at-once.md)
- [Every waiter paid for one wake-up](bug-every-waiter-pays-for-a-wake-up.md)
- [An exit dropped an asynchronous sync](bug-exit-dropped-an-asynchronous-sync.md)
- [Exits after an event's signal were misread](bug-exits-after-signals-were-misread.md)
- [A VM's ext4 confirmed writes that it had not saved](bug-ext4-confirmed-writes-after-errors.md)
- [A fabric's directed edges had the wrong times](bug-fabrics-edges-had-one-direction.md)
- [A fork that failed for lack of memory panicked a VM](bug-failed-fork-panicked-a-vm.md)
- [A failed write took an earlier one along, or was saved after all](bug-failed-page-took-its-earlier-write-along.md)
- [One failed read deleted a host's vote and ledger](bug-failed-read-deleted-votes.md)
- [A `resume` that failed could say that less was saved than its folder showed](bug-failed-resume-shows-more-than-is-saved.md)
- [A failed `resume` left a false `copies`, and a killed one its folders](bug-failed-resumes-left-claims-and-folders.md)
- [Failed runs did not come first in a study without checks](bug-failed-runs-were-not-first.md)
- [A write that the disk had failed was in the file](bug-failed-writes-landed.md)
- [A write that failed had moved its position, or emptied its pipe](bug-failed-writes-moved-positions.md)
- [A run that was killed before its hosts knew it kept its folder](bug-false-start-kept-its-folder.md)
- [A plain partition was reported as disks rolled back](bug-false-two-histories.md)
- [A fault past `duration` was not counted as missed](bug-fault-past-duration-was-not-missed.md)
- [`fault_seed` did not move failed syncs or look-ups](bug-fault-seed-did-not-move-errors.md)
- [`fault_seed` did not move the jitter that an event sets](bug-fault-seed-moved-no-delay.md)
- [Faults on mapped files were nearly free](bug-faults-on-mapped-files-were-nearly-free.md)
- [A wild store through a segment's base passed the fence](bug-fence-missed-segment-stores.md)
- [The fence trapped each store of an ordinary loop](bug-fence-trapped-good-stores.md)
- [Fences and flushes were nearly free](bug-fences-and-flushes-were-nearly-free.md)
- [Metrics, tables and readers gave figures from part of their input](bug-figures-from-part.md)
- [A scenario's files lose their permission bits](bug-files-lose-their-permission-bits.md)
- [seccomp missed `restart_syscall`, the vsyscall page and `rdtsc`](bug-filters-missed-calls.md)
- [A seccomp filter saw clock calls that Linux keeps in the vDSO](bug-filters-saw-calls-that-linux-keeps-in-the-vdso.md)
- [A flag could set a default that no process took](bug-flag-set-an-unused-default.md)
- [A folder that a service bound twice became two](bug-folder-bound-twice-split.md)
- [A folder that a failed try had made was never synced into its parent](bug-folder-of-a-failed-try-was-never-synced.md)
- [Growing stacks, hints, locks on fault and `/proc/PID/mem` differed from Linux](bug-four-kinds-of-mapping-differed.md)
- [Four more ways to overlook a client](bug-four-ways-to-overlook-a-client.md)
- [A guest received datagrams that nobody had sent](bug-fragments-of-two-datagrams-were-joined.md)
- [Deleting or truncating a large cached file took no time](bug-freeing-cached-pages-was-free.md)
- [Freeing a file in memory, or dropping one from the cache, took no time](bug-freeing-pages-in-memory-was-free.md)
- [A VM that was killed with a full disk came back read-only](bug-full-vm-disk-came-back-read-only.md)
- [A deadlock among priority-inheritance locks hung, where Linux refuses it](bug-futex-deadlock-was-not-refused.md)
- [Waiters for a priority-inheritance lock hung when its holder ended](bug-futex-lock-died-with-its-holder.md)
- [A futex that was unmapped during a wait aborted the worker](bug-futex-unmapped-during-wait.md)
- [Waiters for a priority-inheritance condition were woken, not moved](bug-futex-waiters-were-woken-not-moved.md)
- [Generated code under `cpu: free` got the host's random numbers](bug-generated-code-saw-the-host.md)
- [Files that a guest was given counted as its report](bug-given-files-counted-as-a-report.md)
- [A GML graph with node ids of 2^31 or more was refused](bug-gml-ids-had-32-bits.md)
- [Data called `id` renamed a GraphML node](bug-graphml-data-renamed-nodes.md)
- [Guests were moved for speed as their run ended](bug-guests-moved-for-speed-as-the-run-ended.md)
- [Guests stayed on the spares](bug-guests-stayed-on-spares.md)
- [A half-cached read gave only an error](bug-half-cached-read-gave-only-an-error.md)
- [A crash while a host was replaced could cost a majority](bug-half-replaced-host-costs-a-majority.md)
- [A folder that was handed on lost files, or kept stale ones](bug-handed-on-folder-lost-covered-files.md)
- [`resume` and `collect` changed files that were hard links of results](bug-hard-links-changed-with-results.md)
- [A write that was held up landed in the folder that had replaced its own](bug-held-up-write-reached-the-next-folder.md)
- [`help` and `--version` gave status 0 when they could not print](bug-help-ignored-a-failed-write.md)
- [A hole made by `MADV_REMOVE` kept its room, and a `kill` undid it](bug-hole-through-a-mapping-kept-its-room.md)
- [Holes in `/dev/shm` and `/run` did not show, and some stores to them took no room](bug-holes-in-memory-did-not-show.md)
- [`hops` replayed a guest's packets in the wrong order](bug-hops-in-the-wrong-order.md)
- [`hops` was wrong for runs of earlier releases](bug-hops-of-earlier-releases.md)
- [A VM's kernel that the host killed ended the experiment](bug-host-killed-vm-kernel-ended-the-experiment.md)
- [A pause of the host ended a booting VM](bug-host-pause-ended-a-booting-vm.md)
- [The host's limit on processes failed a VM's forks](bug-host-process-limit-failed-vm-forks.md)
- [Moved and watched pages used up the host's mappings](bug-host-ran-out-of-mappings.md)
- [A VM's guest saw the host kill its programs](bug-host-signals-reached-vm-programs.md)
- [No VM booted on a host that has /dev/sda](bug-host-with-sda-booted-no-vm.md)
- [Ordinary settings of a host's memory failed a run, and the message blamed others](bug-hosts-address-settings-were-refused.md)
- [Hosts whose CPUs or decoders differed shared a run unseen](bug-hosts-whose-cpus-differ.md)
- [Hosts with different instruction sets counted as one kind](bug-hosts-with-other-instructions-were-one-kind.md)
- [Hosts that had lacked a file were never tried again, yet counted as stand-ins](bug-hosts-without-guests-were-misjudged.md)
- [A disk that hung as a checkpoint began kept the host's workers](bug-hung-checkpoint-folder-kept-workers.md)
- [A host whose disk hung kept its workers after the run had left it](bug-hung-disk-keeps-its-workers.md)
- [A disk that hung on a sent file held up a run's start for a minute](bug-hung-join-held-up-the-start.md)
- [A read or write that hung was never noticed](bug-hung-reads-unnoticed.md)
- [Idle connections without the key shut out those with it](bug-idle-connections-shut-out-the-key.md)
- [Under a parent that ignored SIGCHLD, every command failed](bug-ignored-sigchld-failed-checks.md)
- [An image with another name ran](bug-image-of-another-name-ran.md)
- [Images, and records before a bookmark, were trusted before they were read](bug-images-and-old-records-were-trusted-unread.md)
- [The comparison with Linux failed on an incast, and the idle round trip's test was loose](bug-incast-compared-at-unequal-computing-time.md)
- [A command that went on in an indented line was refused](bug-indented-line-was-refused.md)
- [`Infinity` in an assertion's details failed its check](bug-infinity-in-details-failed-a-check.md)
- [Ordinary input was refused, or read as something else](bug-input-was-misread.md)
- [Sequences that shared a descriptor got no read-ahead](bug-interleaved-reads-got-no-read-ahead.md)
- [Ctrl-C made a study's starting run count as failed](bug-interrupt-failed-a-starting-run.md)
- [Ctrl-C was ignored while hosts joined](bug-interrupts-ignored-while-hosts-join.md)
- [A folder that was pruned meanwhile cut a host's inventory short](bug-inventory-cut-short.md)
- [`io_destroy` dropped a sync in flight](bug-io-destroy-dropped-a-sync.md)
- [Jitter brought packets faster than their link](bug-jitter-bunched-packets.md)
- [A resumed guest answered its kept packets before the instant's other events](bug-kept-packets-beat-an-instants-events.md)
- [A key inside a varied key could not vary](bug-key-inside-a-varied-key-was-refused.md)
- [The cluster's key reached the results](bug-key-reached-results.md)
- [A kill's lost pages delayed the next start](bug-kill-delayed-the-next-start.md)
- [A kill undid truncations that were saved, and kept attributes and room that were not](bug-kill-mishandled-sizes-attributes-and-room.md)
- [A kill removed a link to a mounted file](bug-kill-removed-a-link-to-a-mounted-file.md)
- [A guest that had lost power went on sending](bug-killed-guest-kept-sending.md)
- [A VM that ended killed lost its mounted files from the results, and a loss only got a warning](bug-killed-vm-lost-mounted-files.md)
- [A killed VM's kernel ran on, and tearing struck what was synced or never written](bug-killed-vm-ran-on.md)
- [Going through memory paid for no bandwidth](bug-large-copies-were-cheaper-than-small-ones.md)
- [A large guest could not use its memory](bug-large-guests-could-not-use-their-memory.md)
- [A sum of large whole numbers was rounded](bug-large-sum-was-rounded.md)
- [A large write took effect before the disk had read its source](bug-large-write-ran-ahead-of-its-source.md)
- [A host that was down as `resume` began was never taken back](bug-late-host-was-refused-for-good.md)
- [`run` removed a run that had completed](bug-late-input-error-removed-a-run.md)
- [An order that arrived late on an old connection deafened hosts, or ended the next coordinator](bug-late-orders-from-old-connections.md)
- [After a restore, packets for a worker's own guests were handled late](bug-late-packets-after-a-restore.md)
- [A later hint lost pages that had been written](bug-later-hint-lost-written-pages.md)
- [A second number in a line was dropped in silence](bug-later-number-in-a-line-was-dropped.md)
- [Layers did not add up as the OCI specification says](bug-layers-unpacked-wrongly.md)
- [A link that a cue had cut went on carrying](bug-link-cut-by-a-cue-went-on-carrying.md)
- [A link's rows depended on events that never happened](bug-link-rows-depended-on-holding.md)
- [Whether a link had a row could depend on the plan, if an event made it faster](bug-link-rows-depended-on-the-plan.md)
- [Links' samples were up to a path's latency late](bug-link-samples-were-dated-wrongly.md)
- [Links' totals were wrong after a recovery or a move](bug-link-totals-after-a-recovery.md)
- [Links in a results folder made commands change files outside it](bug-links-in-results.md)
- [The links' figures missed a bottleneck at a guest](bug-links-miss-the-bottleneck.md)
- [A lock between processes limited nothing on several cores](bug-lock-between-processes-limited-nothing.md)
- [A lock limited nothing under `cpu: measured`](bug-lock-limited-nothing-when-measured.md)
- [A guest could lock more of a file than its `memory`](bug-locked-files-exceeded-memory.md)
- [`mlock` and `madvise` succeeded where Linux refuses](bug-locking-refuses-too-little.md)
- [Locks did not reach other machines, and their errors passed for success](bug-locks-did-not-reach-other-machines.md)
- [Locks on memory had no limit, and held nothing](bug-locks-held-nothing.md)
- [After a rehearsed recovery no host read its own log again](bug-log-unread-after-rehearsal.md)
- [Without votes, `collect` stopped short of what was saved](bug-logs-alone-stopped-short.md)
- [`logs` passed guests' escape codes to a terminal](bug-logs-command-the-terminal.md)
- [A lost manifest hid all saved logs, and `resume` then deleted them](bug-logs-lost-with-the-manifest.md)
- [Sound logs could not be collected without a vote](bug-logs-useless-without-a-vote.md)
- [A host that went on alone called saved what the other had never heard of](bug-lone-host-saves-an-uncommitted-ledger.md)
- [A very long host timeout overflowed](bug-long-host-timeout-overflowed.md)
- [Work on much memory froze every other thread of its core](bug-long-kernel-work-freezes-a-core.md)
- [A long line was several for a metric, a wildcard dropped groups, and a study held on to old paths](bug-long-lines-wildcards-and-moved-studies.md)
- [A loop of `fnsave` is called stuck](bug-loop-of-fnsave-is-called-stuck.md)
- [A loop of `fnstenv` was not seen to spin](bug-loop-of-fnstenv-was-not-seen-to-spin.md)
- [A loop of `iretq` stopped a VM's clock](bug-loop-of-iretq-held-a-vm.md)
- [A loop of `iretq` was never stopped](bug-loop-of-iretq-was-never-stopped.md)
- [A loop of stubs or of returns was never stopped](bug-loops-with-no-stopping-point.md)
- [Losses that a host reported itself counted against no limit](bug-losses-without-limit.md)
- [A lost `metrics.json` beside a wrong summary passed `verify`](bug-lost-metrics-file-passed-verify.md)
- [Parity that a power cut took was never made again](bug-lost-parity-was-never-made-again.md)
- [A ring's registered buffer in low memory gave EFAULT](bug-low-registered-buffers-gave-efault.md)
- [A reader with `SO_RCVLOWAT` crawled once its guest's TCP memory was used up](bug-low-water-mark-crawled-without-memory.md)
- [A flipped bit in an earlier release's manifest gave part of the run](bug-manifest-without-a-checksum.md)
- [Losing a hundred hosts at once lost all the others too](bug-many-losses-at-once-lost-every-host.md)
- [A restore lost what a mapping had stored past a file's end](bug-mapped-bytes-past-the-end-lost-at-restore.md)
- [Stores to a mapping were never written in the background](bug-mapped-stores-never-written-in-the-background.md)
- [A mapped file's pages were lost to a program once a neighbour had been code](bug-mapping-died-beside-code.md)
- [A mapping of a given file never showed later writes](bug-mapping-missed-later-writes.md)
- [A mapping of a cold file paid for all its pages at once, or never](bug-mapping-pays-for-the-wrong-pages.md)
- [Under `cpu: measured`, instructions that `cpuid` announced raised `SIGILL` by chance](bug-measured-announced-what-it-then-refused.md)
- [`cpu: measured` charged twice for a first touch](bug-measured-charged-first-touches-twice.md)
- [`cpu: measured` charged for the simulator's own traps](bug-measured-charged-for-traps.md)
- [Under `cpu: measured`, a wild store changed another guest](bug-measured-stores-changed-other-guests.md)
- [Under `cpu: measured`, `wrgsbase` and `wrfsbase` did not last](bug-measured-thread-lost-its-bases.md)
- [Memory calls that cost the square of their size](bug-memory-calls-cost-the-square-of-their-size.md)
- [A message missed the receiver that waited for it](bug-messages-missed-waiting-receivers.md)
- [A metric read a number that a signal had cut short](bug-metric-cut-by-a-signal.md)
- [A metric over 2^53 lost its last digits](bug-metric-lost-its-last-digits.md)
- [A metric skipped lines with an empty group or a CRLF](bug-metric-skipped-lines.md)
- [Misses in a short loop with a call were never charged](bug-misses-beside-a-call-were-free.md)
- [A host that lacked a file which guests had used ended a recovery](bug-missing-program-ended-a-recovery.md)
- [Mistyped quantities were read as others](bug-mistyped-quantities.md)
- [`mlock` gave `EFAULT` where Linux gives `ENOMEM`](bug-mlock-gave-the-error-of-madvise.md)
- [A modelled host said that it had finished pruning when it had not](bug-model-answered-before-it-had-pruned.md)
- [A mount replaced a link that Docker follows](bug-mount-replaced-a-link.md)
- [Code that `mremap` moved jumped astray](bug-moved-code-jumps-astray.md)
- [A command whose folder was moved wrote into the next one at that path](bug-moved-folder-was-written-by-its-path.md)
- [A detached run stood still, though a command had found its moved hosts](bug-moved-hosts-were-not-told-of-each-other.md)
- [A moved study's unfinished run lost its checker](bug-moved-study-lost-its-checker.md)
- [Over 2 GiB of output between two cuts aborted the worker](bug-much-output-in-one-round.md)
- [An `Always` hid a `Sometimes` with the same message](bug-namesake-hid-a-sometimes.md)
- [A guest lost its nested task flag at instants of real time](bug-nested-task-flag-was-lost.md)
- [Some network counters stayed at 0, and all outlived a boot](bug-network-counters-did-not-count.md)
- [Upgraded agents left a detached run that no build could resume](bug-new-agents-rewrote-an-old-builds-votes.md)
- [`resume --as-new-run` did not find the old run's large files](bug-new-run-lost-the-sent-files.md)
- [The new verdicts misjudged three cases](bug-new-verdicts-misjudged-three-cases.md)
- [nice starved threads on several cores](bug-nice-starves-on-several-cores.md)
- [No VM started on a host with AMX](bug-no-vm-started-on-hosts-with-amx.md)
- [`null` reached guests as text, and blank values became `null`](bug-null-was-read-as-text.md)
- [`trace` of a result from 0.2.0 called packets lost that the guest had answered](bug-old-trace-got-false-drops.md)
- [A file that was once mapped stayed in the host's memory](bug-once-mapped-file-stayed-in-memory.md)
- [One host whose workers kept dying used up the run's tries](bug-one-bad-host-used-up-the-tries.md)
- [One disk filled while the cluster had room](bug-one-disk-filled-while-others-had-room.md)
- [One entry that could not be unpacked lost every guest's files](bug-one-entry-loses-all-files.md)
- [`attach` called something saved that only one host could prove](bug-one-hosts-proof-counted-as-two.md)
- [One lost host filled the survivors' disks in turn, and the run failed for good](bug-one-lost-host-fills-the-other-disks.md)
- [One old disk erased saved records](bug-one-old-disk-erased-saved-records.md)
- [A host with another version of a program could end a recovery](bug-one-other-program-ended-a-recovery.md)
- [Drains or losses left all copies in one rack, with no warning](bug-one-rack-was-left-without-a-warning.md)
- [One service vouched for another](bug-one-service-vouched-for-another.md)
- [One VM's trouble lost every guest's files](bug-one-vm-lost-every-guests-files.md)
- [Open MPI 5 and OpenSSH 10's server did not work](bug-open-mpi-5-and-openssh-10-do-not-work.md)
- [A dependency with `required: false` held up its service](bug-optional-dependency-blocked-start.md)
- [A missing file was also called an internal error](bug-other-version-was-called-an-internal-error.md)
- [`collect` and `resume` cut sound output before they could replace it](bug-output-cut-before-replaced.md)
- [A fault at the end changed a run's status](bug-overlapping-faults-changed-the-status.md)
- [An instruction of over 15 bytes raised `SIGILL` under `cpu: modelled`](bug-overlong-instruction-raises-sigill.md)
- [Damage between a worker's write and the agent's checksum was committed as sound](bug-pack-damaged-before-its-checksum.md)
- [Packets kept during a pause panicked a VM's kernel](bug-packets-after-a-pause-panicked-a-vm.md)
- [The packets of a paused guest got their fate too early](bug-packets-of-a-paused-guest.md)
- [A folder that was listed in pages lost names](bug-paged-listings-skipped-names.md)
- [`PR_SET_PDEATHSIG` ignored threads](bug-parent-death-signal-ignored-threads.md)
- [What `collect` showed of partly lost records lacked the last packets](bug-partial-collect-lacks-packets.md)
- [A partition with an empty side was misreported both ways](bug-partition-with-an-empty-side.md)
- [A link's use in a run's last interval is too low](bug-peak-use-of-a-last-interval.md)
- [`pidfd_send_signal` sent a signal that Linux refuses](bug-pidfd-sent-a-refused-signal.md)
- [A failure with pinned guests could not be repeated or shrunk](bug-pinned-guests-could-not-be-shrunk.md)
- [Full pipes and Unix sockets exhausted a guest's kernel and failed the run](bug-pipes-and-unix-sockets-exhaust-arena.md)
- [Plans did not know guests' sizes, so runs failed with no fault](bug-plans-do-not-know-guests-sizes.md)
- [The tests' search for stray pointers raised false alarms](bug-pointer-scan-false-alarm.md)
- [`MADV_POPULATE_*` succeeded in a full `/dev/shm`](bug-populating-hid-a-lack-of-room.md)
- [Populating a private mapping's own pages took room in `/dev/shm`](bug-populating-own-pages-takes-room.md)
- [PostgreSQL's scan seemed more than 1.7 times too quick](bug-postgresql-scan-is-too-quick.md)
- [A thread paid for other work's cache misses](bug-prices-did-not-add-up.md)
- [Pages of a private mapping read as zeros after a restore](bug-private-pages-read-zeros-after-a-restore.md)
- [/proc/self/exe named another file after an upgrade](bug-proc-exe-is-only-a-path.md)
- [/proc said that nobody waited for a core or a disk](bug-proc-said-that-nobody-waited.md)
- [/proc said that the disk was idle](bug-proc-said-the-disk-was-idle.md)
- [`/proc` gave a process the state of any of its threads](bug-process-state-was-any-threads.md)
- [An off-CPU profile lacked most of the run queue's time](bug-profile-lacked-wake-ups.md)
- [`profile` counted a function as its caller](bug-profile-missed-callbacks.md)
- [A profiler's signals all went to the main thread](bug-profiler-sampled-the-main-thread.md)
- [A program behind a link was run as changed, if it changed before its first start](bug-program-behind-a-link-run-as-changed.md)
- [A running program took the name of another of its links](bug-program-took-another-links-name.md)
- [Progress went back after a power cut](bug-progress-went-back-after-a-power-cut.md)
- [A change of a queue acted before its time](bug-queue-change-acted-early.md)
- [A queued connection took its listener's later options](bug-queued-connection-took-later-options.md)
- [Queued packets crossed a partition](bug-queued-packets-crossed-a-partition.md)
- [A quiet UDP socket was refused beside a TCP upload](bug-quiet-socket-refused-beside-bulk.md)
- [`no majority` hid why the hosts could not join](bug-reason-hid-why-hosts-were-refused.md)
- [Some paths were 20% slower than Linux's, and an incast only seemed to be off](bug-receive-buffers-grew-unlike-linuxs.md)
- [Records were called saved after a copy of their log had rotted](bug-records-are-saved-onto-a-rotten-log.md)
- [A recovery named hosts twice, and members as lost](bug-recovery-named-members-as-lost.md)
- [A refused call had changed its file](bug-refused-calls-changed-files.md)
- [A refused command changed a study](bug-refused-command-changed-a-study.md)
- [A refused command removed a folder that another was about to use](bug-refused-command-took-anothers-folder.md)
- [Stalled connections timed out once a guest's TCP buffers held 3 GiB](bug-refused-data-ended-stalled-connections.md)
- [A refused study left an empty folder](bug-refused-study-left-a-folder.md)
- [A ring's registered buffers were kept by address](bug-registered-buffers-were-not-pinned.md)
- [A run failed as `does not fit` while an old file was being removed](bug-removed-file-still-took-its-room.md)
- [A rename took a file out of a read-only mount](bug-rename-left-a-read-only-place.md)
- [A renamed folder lacked its files in the results](bug-renamed-folder-was-empty-in-results.md)
- [A repair that had no room to mend a log hung the run](bug-repair-without-room-to-mend-hung.md)
- [`tcp.retransmits` left out the answer to a repeated SYN](bug-repeated-syn-ack-was-not-counted.md)
- [A file that replaced another came back empty](bug-replaced-file-came-back-empty.md)
- [A replaced host took its successor's number](bug-replaced-host-took-its-successors-seat.md)
- [A working folder that the guest replaced was lost](bug-replaced-working-folder-was-lost.md)
- [`report` hung when it could not write](bug-report-hung-when-it-could-not-write.md)
- [`report` succeeded on damaged records](bug-report-passed-damaged-records.md)
- [The report's peak wait ignored a change of bandwidth](bug-report-wait-ignored-events.md)
- [An `ioctl`, AIO and rings did not wait for cold pages](bug-requests-did-not-wait-for-cold-pages.md)
- [`hosts` and SIGTERM never ended while a detached run waited for a file](bug-requests-waited-for-deputies-that-waited.md)
- [A reset during a blocked write read as an orderly end](bug-reset-read-as-a-clean-end.md)
- [Five resource limits were not enforced, and no status told of a core](bug-resource-limits-were-not-enforced.md)
- [A restart killed an `exec` and excused its death](bug-restart-excused-an-audit.md)
- [A container's restart kept too much, or failed](bug-restart-kept-or-broke-too-much.md)
- [The results' own files were not synced, and a `collect` that was cut short barred the next](bug-results-not-synced.md)
- [Results were open to every user of the machine](bug-results-were-open-to-other-users.md)
- [`resume` began a run again on hosts that had never voted in it](bug-resume-began-a-run-again-without-a-majority.md)
- [A detached run's folder said so for too long](bug-resume-detach-succeeded-without-hosts.md)
- [`resume` forgot the rack that `hosts add` had named](bug-resume-forgot-the-rack-of-an-addition.md)
- [`resume --cluster` used hosts that its file left out](bug-resume-guessed-whether-its-file-had-changed.md)
- [`resume` ignored the spares of its cluster file](bug-resume-ignored-its-spares.md)
- [`resume` kept to the wrong hosts](bug-resume-kept-the-wrong-hosts.md)
- [`resume` gave status 0 for a folder that fails its audit](bug-resume-passed-a-folder-that-fails-its-audit.md)
- [`resume` called a copy completed that had only part of the results](bug-resume-passed-off-a-torn-copy.md)
- [After two hosts swapped addresses, `resume` swapped their racks](bug-resume-swapped-racks-back.md)
- [`resume` trusted what a failed sync had left](bug-resume-trusted-a-failed-sync.md)
- [`resume` of a `--save` gave status 0 with no state](bug-resumed-save-gave-status-0.md)
- [A retired block led back to itself](bug-retired-block-led-to-itself.md)
- [`tcp.retransmits` was a few more than the trace's retransmissions](bug-retransmits-and-the-trace-disagreed.md)
- [A host that returned to a lone one gave up its checkpoint before it had the newer one](bug-returning-host-pruned-before-copying.md)
- [Rewritten code missed later writes to its file](bug-rewritten-code-missed-later-writes.md)
- [A ring could not use another process's private buffer](bug-ring-could-not-reach-another-process.md)
- [Three requests of a ring answered unlike Linux's](bug-rings-followed-the-plain-calls-too-closely.md)
- [Rings took what Linux refuses](bug-rings-took-what-linux-refuses.md)
- [After a rollback of the disks, a summary showed more than it called saved](bug-rolled-back-disks-lowered-the-saved-point.md)
- [Root escaped Compose's `ulimits`](bug-root-escaped-composes-ulimits.md)
- [Root kept the capabilities that it dropped](bug-root-kept-dropped-capabilities.md)
- [A rotten pack failed a run on two hosts, though the other copy was sound](bug-rotten-pack-of-two-hosts.md)
- [Routers did not lower a packet's TTL](bug-routers-did-not-lower-a-ttl.md)
- [Routers made a damaged IP header look sound](bug-routers-healed-damaged-headers.md)
- [Routers used a dead link after they had reconverged](bug-routes-used-a-dead-link.md)
- [A running program's file could be opened for writing](bug-running-program-could-be-written.md)
- [A profiler's samples after a clock read fell on the same few instructions](bug-samples-fell-on-whole-nanoseconds.md)
- [One scan evicted the pages that were in use](bug-scan-evicted-the-hot-pages.md)
- [The setup and the files sent apart were not kept as two sound copies](bug-scenario-files-had-one-copy.md)
- [Scenarios and flags were silently misread](bug-scenarios-silently-misread.md)
- [The program of seeded schedules could crash after its test had passed](bug-schedules-crashed-at-their-exit.md)
- [Python and Java aborted the worker before Linux 6.7](bug-sealed-copy-on-older-linux.md)
- [A second command became arguments of the first](bug-second-command-became-arguments.md)
- [A second link to a given file undid its synced changes](bug-second-link-undid-a-write.md)
- [Each seek counted its file's blocks](bug-seeks-counted-a-files-blocks.md)
- [`sendfile` and `splice` copied at once](bug-sendfile-copied-at-once.md)
- [`sendfile` gave a socket a copy](bug-sendfile-gave-a-socket-a-copy.md)
- [A file that the scenario sent counted as a client's report](bug-sent-file-counted-as-a-report.md)
- [A server that hung in its shutdown passed](bug-server-ignored-its-stop.md)
- [A service kept its tmpfs over a restart, and its children after its end](bug-service-outlived-its-container.md)
- [Ordinary settings of a host failed a run, or went unseen](bug-settings-of-a-host-failed-a-run.md)
- [A comment in Shadow's `args` reached the program](bug-shadow-comment-became-arguments.md)
- [A one-way edge of a Shadow graph was used backwards](bug-shadow-edge-used-backwards.md)
- [Hosts on one node of a Shadow graph got another edge's latency and loss](bug-shadow-hosts-left-their-self-loop.md)
- [A Shadow program with a name of 244 bytes failed its run at the end](bug-shadow-output-name-too-long.md)
- [A Shadow study that named its own folder stopped](bug-shadow-study-sends-its-own-folder.md)
- [Of two equally short paths in a Shadow graph, half of the flows took the lossy one](bug-shadow-ties-ignored-loss.md)
- [Code in a shared mapping of a file got the host's answers](bug-shared-code-of-a-file-saw-the-host.md)
- [Shared memory did not count against a control group's limit](bug-shared-memory-escaped-the-groups-limit.md)
- [Guests' files got other names in the results, by placement](bug-short-names-clashed-between-guests.md)
- [Short spells of misses were charged in part or not at all](bug-short-spells-of-misses-were-free.md)
- [A short transfer through a shallow queue was 15% quicker or 17% slower than Linux's](bug-short-transfers-through-shallow-queues.md)
- [`shrink` dropped the audit if the fault was an `exec` too](bug-shrink-dropped-an-audit-beside-an-exec.md)
- [`shrink` removed the audit, and said that no fault mattered](bug-shrink-removed-the-audit.md)
- [A signal cut a ring's `MSG_WAITALL` short](bug-signal-cut-a-rings-request.md)
- [SIGTERM between two coordinators skipped the drain](bug-sigterm-between-coordinators-skipped-the-drain.md)
- [SIGTERM in a takeover never ended the agent](bug-sigterm-in-a-takeover-never-ended-the-agent.md)
- [SIGTERM waited for a deposed coordinator](bug-sigterm-waited-for-a-deposed-coordinator.md)
- [A count of complaints passed although nobody had looked](bug-silence-of-nobody-passed.md)
- [A silent host slowed `resume`, and a cut failed it](bug-silent-host-slowed-or-failed-resume.md)
- [The clock ran on past a silent host without guests](bug-silent-host-without-guests.md)
- [Single transfers through a shallow queue were up to 24% from Linux's](bug-single-transfers-differed-from-linux.md)
- [Alarms that were slow to arrive overflowed the worker's signal stack](bug-slow-alarms-overflowed-the-signal-stack.md)
- [A slow packet between workers stopped the skipping of time](bug-slow-packets-stop-the-skipping-of-time.md)
- [Events of one instant were listed out of order, and drawn clock steps were refused](bug-small-faults-of-listed-and-drawn-events.md)
- [`mincore`, `madvise`, `mremap` and `fxsave` differed from Linux](bug-small-faults-of-memory-calls.md)
- [Four small faults of studies, `diff` and `run`](bug-small-faults-of-studies-and-diff.md)
- [Six small faults of the commands](bug-small-faults-of-the-commands.md)
- [Small files exhausted memory instead of being refused](bug-small-files-exhaust-memory.md)
- [A small private mapping's hint was ignored](bug-small-hints-were-ignored.md)
- [Small incasts ran 1.6 times as fast as Linux's](bug-small-incasts-ran-too-fast.md)
- [Some socket options were accepted and ignored](bug-socket-options-are-ignored.md)
- [Scattered copies of up to 8 KiB were too cheap](bug-some-memory-work-is-too-cheap.md)
- [An SBOM or a second build made a sound layout ambiguous](bug-sound-oci-index-refused.md)
- [A layer with a sparse file or a long zstd window was refused](bug-sparse-file-refused.md)
- [`cpu.speed` did not divide the time of processes that share a core](bug-speed-missed-shared-cores.md)
- [A spinning thread was charged late or never](bug-spinning-thread-charged-late.md)
- [Splicing into a packet pipe lost bytes](bug-splice-made-packets.md)
- [Spliced bytes turned to zeros when their file was removed](bug-spliced-bytes-turned-to-zeros.md)
- [A rebuilt image ran as its old build](bug-stale-image-ran.md)
- [Stalled connections exhausted a guest's kernel and aborted its worker](bug-stalled-connections-exhaust-arena.md)
- [A stalled tunnel, or `localhost` in a cluster file, hung a run](bug-stalled-tunnel-hung-a-run.md)
- [One host whose workers always stalled held the run for ever longer](bug-stalling-host-held-the-run.md)
- [A stand-in's skip overtook a packet between two other hosts](bug-stand-ins-skip-overtook-a-packet.md)
- [A saved state outlived a change to a file that its guests had read](bug-state-outlived-a-changed-file.md)
- [A saved state refused a later cut under background traffic](bug-state-refused-a-cut-under-background.md)
- [A saved state refused a new check of assertions](bug-state-refused-an-assertion-check.md)
- [A flood just under a core's limit stopped every thread](bug-steady-flood-stops-threads.md)
- [A stepped branch did not wait for a cold mapped page](bug-stepped-branch-skipped-its-wait.md)
- [`stop` believed one old disk](bug-stop-believed-one-old-disk.md)
- [Stop called a running run not running](bug-stop-called-a-running-run-not-running.md)
- [A stop did not interrupt calls](bug-stop-did-not-interrupt-calls.md)
- [A `stop` excused any death of a server](bug-stop-excused-a-crash.md)
- [Stop waited for a run that had been resumed](bug-stop-waited-for-the-next-term.md)
- [A stuck client with a `stop` was overlooked, and a helper was not](bug-stopped-client-was-overlooked.md)
- [A stopped orphan was never hung up](bug-stopped-orphan-was-never-hung-up.md)
- [A stopped process took wake-ups that were meant for others](bug-stopped-process-takes-wake-ups.md)
- [Stores through a mapping left the file's times alone](bug-stores-left-the-files-times-alone.md)
- [Stores through a mapping took no room in memory, and outran the disk](bug-stores-took-no-room-and-outran-the-disk.md)
- [`--strace` made a guest wait for pages that only the trace had read](bug-strace-waited-for-cold-pages.md)
- [Ordinary pointer bugs changed a neighbour or killed the worker](bug-stray-pointers-reached-others.md)
- [A `rep` string paid only for its length](bug-strings-paid-for-no-bandwidth.md)
- [Studies and `collect` decided by the text of a failure](bug-studies-read-a-failures-text.md)
- [A study gave runs one copy, or stopped, when hosts came and went](bug-study-and-its-hosts.md)
- [A study deleted a run that had lost its summary, and replaced the user's own files](bug-study-deletes-files.md)
- [A study passed without the assertions that it needed](bug-study-excused-missing-assertions.md)
- [A study hid its runs' warnings](bug-study-hid-its-runs-warnings.md)
- [A study missed a file that its checker gained, and stopped for its log](bug-study-missed-an-added-rule.md)
- [A study kept the verdicts of a checker that had been corrected](bug-study-mixed-two-checkers.md)
- [One study's table mixed experiments](bug-study-mixes-experiments.md)
- [A study's runs could read different versions of a host's file](bug-study-mixes-host-files.md)
- [A study's runs could start different programs of one name](bug-study-name-means-another-program.md)
- [One study's runs could be on hosts that give different results](bug-study-on-hosts-of-two-kinds.md)
- [A study's run committed another version of a host's file](bug-study-run-committed-another-version.md)
- [After a drain, a study's run died of one crash](bug-study-run-died-after-a-drain.md)
- [A study's table took runs with other inputs, if those had new paths](bug-study-took-inputs-at-new-paths.md)
- [A signal that was survived excused a later death](bug-survived-signal-excused-a-death.md)
- [`sync_file_range` reported no failed write](bug-sync-file-range-hid-failures.md)
- [A guest's sync saved changes that it never wrote](bug-sync-saved-what-it-never-wrote.md)
- [A sync chased other threads' writes, and stores to a mapping took no time to sync](bug-sync-took-the-wrong-time.md)
- [An image's file with synced changes was missing from the results](bug-synced-file-was-missing-from-the-results.md)
- [Syncs that overlapped or failed lost what ext4 keeps](bug-syncs-forgot-what-they-had-not-saved.md)
- [A study's table showed the noise of a mean](bug-table-showed-the-noise-of-a-mean.md)
- [TCP was slower than Linux's on short paths with loss, and under reordering](bug-tcp-slow-on-short-or-reordering-paths.md)
- [TCP's timers ignored `clock.drift`](bug-tcp-timers-ignored-drift.md)
- [A test waited 300 s for a library that was not built](bug-test-waited-for-a-library-that-was-not-built.md)
- [Tests shared the folder that pytest was started in](bug-tests-shared-the-folder-they-were-started-in.md)
- [Tests failed, or passed without their fault, when a run ended before it](bug-tests-whose-runs-end-before-the-fault.md)
- [The cluster's key reached guests through variables, and in encoded forms](bug-the-key-reached-guests-by-other-routes.md)
- [The new parts misjudged seven cases](bug-the-new-parts-misjudged-seven-cases.md)
- [The smallest signal stack was too small](bug-the-smallest-signal-stack-was-too-small.md)
- [A TTL of 64 or more never ran out](bug-the-usual-ttl-never-ran-out.md)
- [A given file vanished, a populated mapping was no copy, and a failed bind lost data](bug-three-silent-differences.md)
- [Three small errors in `logs` and studies](bug-three-small-errors-in-logs-and-studies.md)
- [With `copies: 3`, three voters saved on two disks after a cut](bug-three-voters-saved-on-two.md)
- [Tight disks cost more speed and checkpoints than they needed](bug-tight-disks-cost-speed-and-checkpoints.md)
- [A peek that timed out hid its bytes](bug-timed-out-peek-hid-its-bytes.md)
- [A deleted timer's signal killed the program after an exec](bug-timer-signal-outlives-exec.md)
- [A run of 150 ms was said to go on from 21.2 s](bug-times-past-the-end-were-reported.md)
- [A tiny bandwidth held a link long after its event](bug-tiny-bandwidth-outlasted-its-event.md)
- [Torn sectors landed in blocks whose freeing was lost](bug-torn-sectors-landed-in-freed-blocks.md)
- [Translated code changed a program's flags, and the word that `ret N` pops](bug-translated-code-changed-flags.md)
- [A program can tell that it was translated](bug-translation-shows.md)
- [A link that was turned before its program's first start ran the new program](bug-turned-link-runs-another-program.md)
- [Two comparisons with Linux passed by luck](bug-two-comparisons-with-linux-passed-by-luck.md)
- [The summary claimed two copies too soon](bug-two-copies-were-claimed-too-soon.md)
- [Two processes' output was spliced into numbers that nobody printed](bug-two-processes-spliced-a-metric.md)
- [A killed audit and a paused client counted as having run](bug-two-silent-processes-counted-as-having-run.md)
- [An assertion's report without its newline was dropped](bug-unfinished-report-was-dropped.md)
- [A host that could not run a guest was found only when its workers died](bug-unfit-hosts-failed-in-the-run.md)
- [`--until` could lie before the state of `--from`](bug-until-before-the-state.md)
- [Four unusual instructions differed in process guests](bug-unusual-branches-differed.md)
- [A read-only file that the disk lacked was skipped](bug-unwritten-read-only-file-was-skipped.md)
- [An uplink's figures counted drops that the trace gave to a partition](bug-uplink-counted-a-partitions-drops.md)
- [A VM's urgent data was read in line, and three other options misled](bug-urgent-data-was-read-in-line.md)
- [`--vary` changed or ignored its values](bug-vary-changed-its-values.md)
- [Verdicts that looked better than the run](bug-verdicts-looked-better-than-the-run.md)
- [`verify` failed a run whose second copy was made after its end](bug-verify-failed-a-late-second-copy.md)
- [A `resume` that reached no host made `verify` fail](bug-verify-fails-after-a-resume-without-hosts.md)
- [`verify` failed sound runs that had not ended](bug-verify-fails-unfinished-runs.md)
- [`verify` passed a summary that its records belie](bug-verify-passed-a-changed-summary.md)
- [`verify` passed a summary that claimed too many records or copies](bug-verify-passed-claims-of-records-and-copies.md)
- [Views of a run misled, though its records were right](bug-views-of-a-run-misled.md)
- [A VM could not reach some addresses, and was not told of others](bug-vm-addresses-differed.md)
- [Each boot of a VM reset the mode and owner of its own folders](bug-vm-boot-undid-a-synced-mode.md)
- [A VM on a slow disk booted into the run](bug-vm-booted-into-the-run.md)
- [After a pause, a VM's program made one more call before its alarm's handler](bug-vm-call-came-before-an-alarm-in-a-pause.md)
- [A VM charged its pause to the thread that was running](bug-vm-charged-a-pause-to-a-thread.md)
- [A VM's clock was 100 s ahead near 1970](bug-vm-clock-wrong-near-1970.md)
- [A VM computed for free](bug-vm-computes-for-free.md)
- [A deep folder in a VM lost every guest's files](bug-vm-deep-folders-lost-files.md)
- [A VM differed on every run where `personality` was refused](bug-vm-differed-with-random-addresses.md)
- [A VM's `disk.size` was cut to 16 GiB with no word](bug-vm-disk-size-was-cut.md)
- [A VM dropped what a call had written to a lazily freed page](bug-vm-dropped-what-a-call-wrote.md)
- [Two failures of a VM named the wrong cause or cure](bug-vm-failures-gave-wrong-advice.md)
- [`rdtsc` with a prefix was a `SIGSEGV` in a VM](bug-vm-faulted-on-a-prefixed-rdtsc.md)
- [A VM's signal handlers were told of an earlier fault](bug-vm-handlers-were-told-of-an-earlier-fault.md)
- [A VM's programs had only 512 GiB of address space](bug-vm-has-too-few-addresses.md)
- [A polling io_uring stopped a VM's clock](bug-vm-hung-on-a-polling-ring.md)
- [A VM accepted `disk.writeback` and ignored it](bug-vm-ignored-disk-writeback.md)
- [A VM's program kept pages that it had replaced](bug-vm-kept-pages-that-were-replaced.md)
- [A VM's kernel spun for ever, waiting for a program that it had killed](bug-vm-kernel-spun-for-a-killed-program.md)
- [A VM's kernel worked for free](bug-vm-kernel-worked-for-free.md)
- [A VM that ran out of memory could kill all its programs and panic](bug-vm-killed-too-many-for-memory.md)
- [A VM's long `rep` string held off signals](bug-vm-long-string-held-off-signals.md)
- [A VM lost a synced overwrite of a file from a mount or an image](bug-vm-lost-a-synced-write-to-a-given-file.md)
- [A VM lost an `O_DSYNC` write that lay below an unsynced one](bug-vm-lost-a-synchronous-write.md)
- [A VM with no memory free lost an order, and its programs never ran again](bug-vm-lost-an-order-for-lack-of-memory.md)
- [A VM lost signals that had waited through a pause](bug-vm-lost-signals-kept-through-a-pause.md)
- [A VM lost the last x87 address on a busy host](bug-vm-lost-the-x87-address-on-a-busy-host.md)
- [A VM asked its host for mappings that hosts treat differently](bug-vm-mappings-depended-on-the-host.md)
- [A VM's program got SIGSEGV at the host's limit on mappings](bug-vm-met-the-hosts-mapping-limit.md)
- [A VM's cache misses and its kernel's copies were free](bug-vm-misses-and-copies-were-free.md)
- [A guest's name with a final dot does not resolve in a VM](bug-vm-names-with-a-final-dot.md)
- [A VM that ran out of memory stopped the clock](bug-vm-out-of-memory-stopped-the-clock.md)
- [A VM's overlay showed through its mounts and results](bug-vm-overlay-showed-through.md)
- [A VM paid for a string again after each signal](bug-vm-paid-for-a-string-again.md)
- [A VM's programs began with the host's vector registers](bug-vm-programs-began-with-host-registers.md)
- [A VM's programs ran on the host when its kernel died](bug-vm-programs-ran-on-the-host.md)
- [A VM's programs read the host's `rdrand`](bug-vm-programs-read-the-hosts-rdrand.md)
- [A VM went on running code that `truncate` had cut off](bug-vm-ran-code-that-was-cut-off.md)
- [A VM ran whatever could be read](bug-vm-ran-data.md)
- [A VM's random bytes depended on later events](bug-vm-randomness-depended-on-later-events.md)
- [A VM's real-time thread ran past the end of the run](bug-vm-real-time-thread-ran-past-the-end.md)
- [A request beside bulk flows took twice as long in a VM](bug-vm-requests-waited-behind-bulk.md)
- [A signal's frame in a VM overwrote the memory below a small alternate stack](bug-vm-signal-frame-overflowed-its-stack.md)
- [Signal handlers in a VM changed AVX-512 registers](bug-vm-signal-handlers-changed-registers.md)
- [Sockets' buffers stopped at 208 KiB in a VM](bug-vm-socket-buffers-were-small.md)
- [A VM that died in its replay stayed dead](bug-vm-stayed-dead-after-replay.md)
- [A VM's program left its translations at `iret`](bug-vm-stopped-its-clock-after-iret.md)
- [A VM gave an MMX instruction's x87 exception the number of SSE's](bug-vm-took-mmx-for-sse.md)
- [A VM's large transfer stayed slow after the disk had recovered](bug-vm-transfer-outlasted-a-slow-disk.md)
- [A VM's watchpoint that was off could end the run](bug-vm-watchpoint-that-was-off-ended-the-run.md)
- [A VM's hardware watchpoints never fired](bug-vm-watchpoints-never-fired.md)
- [After a pause, a VM's program went on before the clock's step](bug-vm-went-on-before-a-step-in-its-pause.md)
- [A VM whose system calls were slow was called stuck](bug-vm-with-slow-calls-was-called-stuck.md)
- [A VM accepted `disk.writeback: 30s` and lost older writes](bug-vm-writes-back-later-than-asked.md)
- [A VM's lazy binding lost half of an AVX-512 argument](bug-vm-xrstor-cleared-avx-512.md)
- [A volume began with the wrong files](bug-volume-began-wrongly.md)
- [Calls to the vsyscall page failed in a VM](bug-vsyscall-failed-in-a-vm.md)
- [A call that waited went on with another file](bug-waiting-calls-went-on-with-another-file.md)
- [Some waits for a store to reach memory were free](bug-waits-for-memory-were-free.md)
- [A run or a command waited for minutes](bug-waits-without-end.md)
- [A shared warm-up could hold another run's link event](bug-warm-up-holds-another-runs-event.md)
- [A warm-up kept the room that its runs' files needed](bug-warm-up-keeps-the-room-of-files.md)
- [The way to the results was misread, and not all of it was synced](bug-way-to-the-results.md)
- [An event with `when`, and the same with `at`, gave two digests](bug-when-and-at-gave-two-digests.md)
- [Wild loads, scatters and rare stores passed the fence](bug-wild-loads-and-rare-stores-passed-the-fence.md)
- [A wild store changed another guest in silence](bug-wild-stores-changed-other-guests.md)
- [A woken thread waited beside idle cores](bug-woken-thread-waits-beside-idle-cores.md)
- [Faults on forked and shared pages were free](bug-work-on-many-pages-is-free.md)
- [New workers raced the removal of the last ones' files](bug-workers-raced-the-removal-of-old-files.md)
- [Workers could run on two kinds of core](bug-workers-ran-on-two-kinds-of-core.md)
- [A writable page of a file's code missed later writes to the file](bug-writable-code-missed-its-files-writes.md)
- [`disk.writeback` counted from changes that had been synced](bug-writeback-counted-from-synced-changes.md)
- [A change of `disk.writeback` passed over the writes before it](bug-writeback-event-ignored-earlier-writes.md)
- [`disk.writeback` saved some changes early](bug-writeback-saved-changes-early.md)
- [`disk.writeback` saved changes through a dead disk](bug-writeback-saved-through-a-dead-disk.md)
- [Writes never waited behind a sync](bug-writes-never-waited-for-a-sync.md)
- [Guests were told wrong facts about files](bug-wrong-facts-about-files.md)
- [A host that got only small packets held the run again and again](bug-wrong-mtu-held-the-run.md)
- [Lazy binding zeroed AVX-512 registers, and crashed on RHEL 10's C library](bug-xrstor-and-the-loader-disagreed.md)
- [The ZooKeeper example seldom ended with another digest](bug-zookeeper-seldom-has-another-digest.md)
