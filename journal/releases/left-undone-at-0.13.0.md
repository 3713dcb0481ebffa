# What 0.13.0 left undone

[Performance](../../docs/performance.md) says which targets are missed.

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
- **Guests:** `fio` [starts slowly in a VM](../decisions/vm/fio-starts-slowly-in-a-vm.md). Under `cpu: measured`, `rdrand` is the host's. A process guest gives some errors before `EROFS`, and ignores `protected_hardlinks`. A container can rename its `/etc/hosts`.
  [The suites' entry](../decisions/vm/suites-beside-a-vm.md) has smaller ones. Btrfs, and Java's and OpenSSL's suites, were not tried. In a VM, old bytes came back in a file that grew after a kill, which may be ext4's own doing.
- **The cluster:** `collect`, `attach`, `stop` and `hosts` call hosts that `--cluster` lacks, on purpose. `collect` knows its own earlier warnings by their text, and a study reads blamed hosts from a log.
  A host that is down when a study releases a run exits with 1 at `SIGTERM`. `cause` in the summary has no test.
- **Interrupts:** one of `collect` can leave `files.next`. A `SIGHUP` just as `run` starts can leave a folder that neither `run` nor `resume` takes.
- **Seen once:** a trial of `shrink` got "Connection reset by peer" from its own new agent. A `collect` with 16 descriptors reported a loss.
  A `resume` took `localhost` from an earlier `attach`'s cluster file.
- **Warnings that still excuse a difference:** Compose's `tty` and `dns`, and a shared writable file. [The list](../decisions/scenario/warnings-that-excuse.md) has the rest.
- **Not tried:** real AMX, the systemd unit, the kernel's OOM killer on an agent, and Python's Antithesis SDK since 0.10.0.
- **Tests:** of 0.13.0's fixes, only that of verdicts had a further tester. The testers of 0.12.0 had much less than an hour each, and that of the cluster six minutes. Most new tests were looped fewer than 20 times.
  `test_a_host_is_lost_while_disks_are_half_full` once ran out of its 300 s at a load of 140, and its folder was not kept. 0.11.0 took 174 s at a load of 40 to 100.
  The test of a reader that wakes late is [looser on timeouts](../releases/tests-changed-in-0.12.0.md) than its first form, which failed on 15 of 32 seeds.

Of large state and faults:

- **corvid-ceph on real hosts** needed a `window`, guests pinned to hosts, and its OSDs' files left out of the results. The balancer's plans for it are still uneven.
  [The entry](../decisions/cluster/ceph-on-real-hosts.md) has what is left to try.
- **Checkpoints:** shared memory, live forks, first checkpoints and hosts without spare cores stop the clock too long. Shared memory may have become slower. Peak disk passes 2.5 times
  the state once about 2% of it changes. Random loads from a mapped file of twice its cache take twice 0.7.0's time. Btrfs was not tried, and CI tries no shared blocks.
- **Replay** does not spread a lost share over several hosts or cores, nor work with up to four local hosts, nor serve a drain. Until the first checkpoint, relays take a tenth more CPU time than 0.6.0's.
- **Two failures are unexplained,** and never came again after [the hang](../bugs/cluster/bug-a-second-stand-in-held-back-its-clocks.md) was mended: one of a test of replays, whose output was lost, and one hung schedule.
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

- **corvid-dc:** using all 32 cores, for 7% [by a replay](../decisions/engine/the-critical-path.md); earliest outputs and running past the horizon, for 2 to 3% each.
- **corvid-wan:** workers for the ring's ports, handing cores to near workers, and payloads by reference. Most of [its failed designs](../decisions/engine/where-wan-spends-32-cores.md) have figures but no commit.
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
