# Every entry

This page is written by tools/index-journal.

## decisions/cluster

- [A host is its disk, and a rack is never inherited](decisions/cluster/a-host-is-its-disk.md)
- [A run's age costs nothing](decisions/cluster/a-runs-age.md)
- [A thousand hosts that only vote](decisions/cluster/a-thousand-voters.md)
- [What a worker holds](decisions/cluster/a-workers-share.md)
- [An agent's threads and connections](decisions/cluster/an-agents-threads.md)
- [`resume` starts from a bookmark](decisions/cluster/bookmarks.md)
- [Checkpoints that borrow their pages from the store of blocks](decisions/cluster/borrowing-pages.md)
- [A large store through faults, on real hosts](decisions/cluster/ceph-on-real-hosts.md)
- [Making a checkpoint cheap enough to take every few seconds](decisions/cluster/cheaper-checkpoints.md)
- [Checking the promises from outside](decisions/cluster/checking-from-outside.md)
- [Checking what guests read](decisions/cluster/checking-what-guests-read.md)
- [Checkpoints that cost what changed](decisions/cluster/checkpoints-of-what-changed.md)
- [How a whole history is chosen over a broken one](decisions/cluster/choosing-a-whole-history.md)
- [Seven clerks sync most ledgers](decisions/cluster/clerks.md)
- [Records are committed on two hosts, and recovery is repetition](decisions/cluster/commit-and-recovery.md)
- [corvid-repair on forty hosts](decisions/cluster/corvid-repair-on-forty-hosts.md)
- [corvid-store on forty hosts](decisions/cluster/corvid-store-on-forty-hosts.md)
- [A run that needs no machine](decisions/cluster/detached-runs.md)
- [The files of an ended run are mended without a coordinator](decisions/cluster/ended-runs-need-no-coordinator.md)
- [Files by content](decisions/cluster/files-by-content.md)
- [Keeping a real store's data on disk](decisions/cluster/files-on-disk.md)
- [Heirs of packs](decisions/cluster/heirs-of-packs.md)
- [Hosts that come and go](decisions/cluster/hosts-that-come-and-go.md)
- [Hosts that differ](decisions/cluster/hosts-that-differ.md)
- [Judging hosts, and what a move costs](decisions/cluster/judging-hosts.md)
- [Room is judged once, from all hosts](decisions/cluster/judging-room-once.md)
- [Knowing an archive](decisions/cluster/knowing-an-archive.md)
- [How little disk and time a checkpoint can take](decisions/cluster/limits-of-checkpoints.md)
- [Horizons, room and recovery on forty hosts](decisions/cluster/limits-on-forty-hosts.md)
- [Restoring from a few pieces](decisions/cluster/local-pieces.md)
- [Moving guests while the rest run](decisions/cluster/moves-while-the-rest-run.md)
- [When to move guests](decisions/cluster/moving-guests.md)
- [One account of room on each host](decisions/cluster/one-account-of-room.md)
- [One name for each thing](decisions/cluster/one-name-each.md)
- [One store of blocks for each host](decisions/cluster/one-store-of-blocks.md)
- [Where large guests and their copies go](decisions/cluster/placing-large-guests.md)
- [Usage, and profiles by replay](decisions/cluster/profiling-by-replay.md)
- [Running the real agent in seeded schedules](decisions/cluster/real-code-in-schedules.md)
- [Holding each ledger against the hosts' receipts](decisions/cluster/receipts.md)
- [Hosts are refilled from the results folder](decisions/cluster/refilling-hosts.md)
- [Beginning a recovery before it is certain](decisions/cluster/rehearsing-a-recovery.md)
- [What bulk traffic costs a relay](decisions/cluster/relaying-bulk-traffic.md)
- [Repeating only what was lost](decisions/cluster/replaying-a-lost-host.md)
- [Runs that share hosts' memory and disks](decisions/cluster/sharing-room.md)
- [Slow is not silent](decisions/cluster/slow-is-not-silent.md)
- [Telling a hang from a slow step](decisions/cluster/stalls.md)
- [The time for which the clock stands still](decisions/cluster/standstills.md)
- [Ten times the lab, and a large store, on real hosts](decisions/cluster/ten-times-on-real-hosts.md)
- [The balancer on real hosts](decisions/cluster/the-balancer-on-real-hosts.md)
- [What it costs to write files and leave them](decisions/cluster/the-cost-of-leaving-files.md)
- [The drill](decisions/cluster/the-drill.md)
- [The ledger as the only truth about a run](decisions/cluster/the-ledger-as-the-only-truth.md)
- [How the storm goes on past a run's end](decisions/cluster/the-storm-past-the-end.md)
- [One storm for every fault and command](decisions/cluster/the-storm.md)
- [Three old doubts about the cluster](decisions/cluster/three-old-doubts.md)
- [Twins of inputs](decisions/cluster/twins-of-inputs.md)
- [When disks forget](decisions/cluster/two-histories.md)
- [When two sound hosts of three go on without the third](decisions/cluster/two-voters-of-three-hosts.md)
- [When guests move for room](decisions/cluster/when-guests-move-for-room.md)

## decisions/engine

- [What it costs to cross between hosts](decisions/engine/between-hosts.md)
- [Choosing a plan, and predicting it](decisions/engine/choosing-a-plan.md)
- [Compiling a folder's files together](decisions/engine/compiling-in-units.md)
- [A copy of the shared ports on every host](decisions/engine/copies-of-ports.md)
- [Looking for corvid-dc's loss, and telling a hypervisor from a stranger](decisions/engine/corvid-dcs-loss-and-hypervisors.md)
- [Trying for a quarter off the cost of a packet](decisions/engine/cost-of-a-packet.md)
- [Dealing a data centre's guests, and letting idle workers sleep](decisions/engine/dealing-guests.md)
- [A few hosts on one machine](decisions/engine/few-local-hosts.md)
- [The simulator grants horizons](decisions/engine/granting-horizons.md)
- [Hosts that exchange no packets](decisions/engine/grapevine.md)
- [The guest's kernel is a loop with no stack](decisions/engine/guest-kernel-loop.md)
- [Idle workers' cores, and what stands in the way of faster steps](decisions/engine/idle-cores.md)
- [A million full packets at once](decisions/engine/incast.md)
- [Keeping 32 cores busy](decisions/engine/keeping-32-cores-busy.md)
- [Leaving a stranger's core](decisions/engine/leaving-a-strangers-core.md)
- [Long grants](decisions/engine/long-grants.md)
- [Pairwise horizons, and offsets without a solver](decisions/engine/pairwise-horizons.md)
- [Letting an idle core take a busy one's guests](decisions/engine/pools-of-cores.md)
- [Promises to be quiet between hosts](decisions/engine/promises-between-hosts.md)
- [Workers with little to do, and microseconds of lookahead](decisions/engine/quiet-promises.md)
- [Schedules of horizons](decisions/engine/schedules-of-horizons.md)
- [Skipping idle time past a silent host](decisions/engine/skipping-past-a-silent-host.md)
- [What a window buys, against fixed slices](decisions/engine/slice-sizing.md)
- [Starting wide, and moving to fewer cores](decisions/engine/starting-wide.md)
- [When a guest is stuck](decisions/engine/stuck-guests.md)
- [Taking chores off a data centre's critical path](decisions/engine/the-critical-path.md)
- [The missing time of a store on real hosts](decisions/engine/the-missing-time.md)
- [How many workers a small host gets](decisions/engine/turns-and-caches.md)
- [How the workers of one host wait for each other](decisions/engine/waiting-for-each-other.md)
- [What 0.16.0 had lost on one machine](decisions/engine/what-0.16.0-had-lost.md)
- [Where corvid-repair's time goes](decisions/engine/where-corvid-repairs-time-goes.md)
- [Telling a user where the wall time went](decisions/engine/where-the-wall-time-went.md)
- [Where corvid-wan spends 32 cores](decisions/engine/where-wan-spends-32-cores.md)
- [Optimising the worker as a whole](decisions/engine/whole-program-optimisation.md)

## decisions/files

- [After a failed sync](decisions/files/after-a-failed-sync.md)
- [Torn writes, flipped bits and failed syncs](decisions/files/disk-faults.md)
- [A disk that takes time](decisions/files/disk-queue-and-cache.md)
- [A guest's file tree: an overlay with the host's metadata taken out](decisions/files/file-overlay.md)
- [One layout of a guest's files](decisions/files/one-layout.md)
- [What a power loss takes](decisions/files/power-loss.md)
- [Several disks, raw devices, seeks and stalls](decisions/files/several-disks.md)

## decisions/kernel

- [Backtraces and core files](decisions/kernel/core-files.md)
- [A quota of CPU time](decisions/kernel/cpu-quota.md)
- [Each guest has its own kernel, entered by a jump](decisions/kernel/entering-the-kernel.md)
- [Finding differences from Linux, and calls that crash the worker](decisions/kernel/finding-differences-from-linux.md)
- [io_uring in a process guest](decisions/kernel/io-uring.md)
- [Lines by their writer](decisions/kernel/lines-by-writer.md)
- [One kind's bugs on the other](decisions/kernel/one-kinds-bugs-on-the-other.md)
- [Sharing a cluster](decisions/kernel/sharing-a-cluster.md)
- [Loops that time computing](decisions/kernel/timing-free-work.md)
- [What programs that we had not tried needed](decisions/kernel/unseen-programs.md)

## decisions/machine

- [A store in Rust that is charged too little](decisions/machine/a-store-in-rust.md)
- [Giving back pages of zeros](decisions/machine/blank-pages.md)
- [How long bursts stay brief](decisions/machine/brief-bursts.md)
- [Making translated code, and translating, cheaper](decisions/machine/cheaper-translations.md)
- [Reaching a cold connection](decisions/machine/cold-connections.md)
- [Counting the pages that are copied after a fork](decisions/machine/copies-after-a-fork.md)
- [Bounding what the CPU model's observing costs](decisions/machine/cost-of-observing.md)
- [Stopping any loop at a place that repeats](decisions/machine/counting-instructions.md)
- [Counting the pages that a guest touches](decisions/machine/counting-pages.md)
- [Fencing loads](decisions/machine/fencing-loads.md)
- [Fetching ahead of the packets](decisions/machine/fetching-ahead.md)
- [Forking into what an earlier fork left](decisions/machine/forking-into-remnants.md)
- [What a fresh page costs the host](decisions/machine/fresh-pages.md)
- [Finding costs that grow faster than the work](decisions/machine/growing-with-the-work.md)
- [Inlining the calls that are hot](decisions/machine/inlining-calls.md)
- [Guests share their worker's address space](decisions/machine/one-address-space.md)
- [No call or return of ours lies between a guest's loop and its code](decisions/machine/one-frame-round-guest-code.md)
- [The turn passes by futex, and not to threads that were woken in vain](decisions/machine/passing-the-turn.md)
- [From instructions to time](decisions/machine/pricing-instructions.md)
- [Pricing the kernel's work](decisions/machine/pricing-the-kernel.md)
- [Translations are dropped now and then, so that hot code lies together](decisions/machine/renewing-translations.md)
- [Programs that choose their own addresses](decisions/machine/roaming-processes.md)
- [Sharing a guest's cores](decisions/machine/sharing-a-guests-cores.md)
- [Fixed-address programs share a worker, with their low memory displaced](decisions/machine/sharing-low-addresses.md)
- [Single steps: finding spin loops, and learning what to prefetch](decisions/machine/single-steps.md)
- [Spacing the slots](decisions/machine/spacing-slots.md)
- [Instructions that tell of the host](decisions/machine/telltales.md)
- [Three prices that stay wrong](decisions/machine/three-prices-that-stay-wrong.md)
- [Translating ahead what other workers have needed](decisions/machine/translating-ahead.md)
- [Translating always](decisions/machine/translating-always.md)
- [Running `cpu: free` from translations](decisions/machine/translating-free.md)
- [Prefetching a guest's kernel as it wakes](decisions/machine/waking-a-cold-guest.md)
- [What a store's work costs the host, and what did not lessen it](decisions/machine/what-a-stores-work-costs.md)
- [The worker holds the process that gains most by it](decisions/machine/which-process-the-worker-holds.md)
- [A terabyte's mapping stays in the worker](decisions/machine/yards.md)

## decisions/network

- [Traffic with no guests, and hops with no records](decisions/network/background-and-hops.md)
- [Background traffic carries its spacing](decisions/network/carrying-the-spacing.md)
- [TCP's timers: near ones are exact, distant ones are lazy](decisions/network/connection-timers.md)
- [Further cards](decisions/network/further-cards.md)
- [The sockets around TCP](decisions/network/guest-sockets.md)
- [Ports hold the packets that an event may reach](decisions/network/holding-packets.md)
- [Packets that hold their payloads](decisions/network/holding-payloads.md)
- [IPv6 sockets on an IPv4 stack](decisions/network/ipv6-sockets.md)
- [One MTU for the whole network](decisions/network/jumbo-frames.md)
- [Names that many share, and names that come and go](decisions/network/names-of-services.md)
- [The fate of a packet that a paused or dead guest loses](decisions/network/packets-lost-at-guests.md)
- [Killing the leader](decisions/network/picking-by-output.md)
- [Route tables: finding them, sharing them out, and reading them](decisions/network/route-tables.md)
- [What Linux said about our TCP](decisions/network/tcp-against-linux.md)
- [TCP: small when idle, linear under loss](decisions/network/tcp-without-io.md)
- [Starting guests and faults by what has happened](decisions/network/waiting-for-cues.md)

## decisions/records

- [A report without a replay](decisions/records/a-report-without-a-replay.md)
- [Repeats are abridged where room is scarce](decisions/records/abridged-repeats.md)
- [What `verify` trusts, and how the report reads a run](decisions/records/auditing-records.md)
- [Guests' files stay on the hosts](decisions/records/files-stay-on-hosts.md)
- [Replaying stretches of a trace side by side](decisions/records/hops-in-stretches.md)
- [Packets are coded against their flow's history, across segments](decisions/records/trace-encoding.md)

## decisions/scenario

- [The Corvid client](decisions/scenario/corvid-client.md)
- [corvid-repair: its client, and where its time and disk go](decisions/scenario/corvid-repair.md)
- [Guests record what their events did](decisions/scenario/event-outcomes.md)
- [Handing a volume from a finished service to a later one](decisions/scenario/handing-volumes-on.md)
- [An image is one packed file](decisions/scenario/packing-images.md)
- [A pause outlasts a restart](decisions/scenario/pauses-and-restarts.md)
- [Racks, switches and ports as the targets of events](decisions/scenario/racks-switches-and-ports.md)
- [Reading scenarios](decisions/scenario/reading-scenarios.md)
- [Names and mounts of a Compose project](decisions/scenario/services-as-containers.md)
- [Running Antithesis's test commands](decisions/scenario/test-commands.md)
- [Compose files are translated into scenarios](decisions/scenario/translating-compose.md)
- [A new image, command or disk](decisions/scenario/upgrading-a-guest.md)
- [Which warnings excuse a wrong result?](decisions/scenario/warnings-that-excuse.md)
- [What a guest has written, for a new image](decisions/scenario/what-a-guest-has-written.md)

## decisions/search

- [Drawing faults, and aiming them](decisions/search/drawing-faults.md)
- [Stopping a thread at any instruction](decisions/search/stopping-threads.md)

## decisions/study

- [Many short runs from one state](decisions/study/cheap-branches.md)
- [Keeping and explaining a failure](decisions/study/explaining-a-failure.md)
- [The features that were taken out of 0.16.0](decisions/study/features-taken-out.md)
- [Figures from a study](decisions/study/figures-from-a-study.md)
- [A warm-up that is run once](decisions/study/shared-warm-ups.md)

## decisions/verdict

- [A server's programs go by their commands](decisions/verdict/a-servers-children.md)
- [A verdict follows changes, deaths and children](decisions/verdict/changes-deaths-and-children.md)
- [A verdict rests on declared reporters](decisions/verdict/declared-reporters.md)
- [Verdicts and their inputs](decisions/verdict/verdicts-and-their-inputs.md)
- [Verdicts from evidence](decisions/verdict/verdicts-from-evidence.md)
- [Verdicts, drawn events and shrinking](decisions/verdict/verdicts.md)
- [What no judge can tell](decisions/verdict/what-no-judge-can-tell.md)
- [Who is a witness](decisions/verdict/who-is-a-witness.md)

## decisions/vm

- [Checkpoints of VMs](decisions/vm/checkpoints-of-vms.md)
- [`fio` starts slowly in a VM](decisions/vm/fio-starts-slowly-in-a-vm.md)
- [Public test suites in a process guest, beside a VM](decisions/vm/suites-beside-a-vm.md)
- [VMs: our own devices instead of vhost-user](decisions/vm/vm-board.md)
- [VMs without `ptrace`](decisions/vm/vms-without-ptrace.md)

## bugs/cluster

- [A moved host's old disk hid its new one](bugs/cluster/a-moved-hosts-old-disk-hid-its-new-one.md)
- [A `cp -al` backup went on changing with its run](bugs/cluster/bug-a-backup-of-hard-links-went-on-changing.md)
- [A caretaker outbid a `resume`](bugs/cluster/bug-a-caretaker-outbid-a-resume.md)
- [A checkpoint that was still being written took the room that guests needed](bugs/cluster/bug-a-checkpoint-being-written-took-guests-room.md)
- [A checkpoint beside growing files failed a run that fitted](bugs/cluster/bug-a-checkpoint-beside-growing-files.md)
- [A checkpoint outlived its run](bugs/cluster/bug-a-checkpoint-outlived-its-run.md)
- [A checkpoint took room that guests' files needed](bugs/cluster/bug-a-checkpoint-took-the-room-of-guests-files.md)
- [A copied data folder kept its original's rack, and a swap of addresses traded names](bugs/cluster/bug-a-copied-disk-kept-its-rack-and-a-swap-traded-names.md)
- [A crowded plan left final files no room for their copies](bugs/cluster/bug-a-crowded-plan-left-final-files-no-room-for-copies.md)
- [A coordinator that was cut off shrank the voters to itself and one other](bugs/cluster/bug-a-cut-off-coordinator-shrank-the-voters.md)
- [A damaged last copy lost the run](bugs/cluster/bug-a-damaged-last-copy-lost-the-run.md)
- [A deposed coordinator ended its successor's run](bugs/cluster/bug-a-deposed-coordinator-ended-its-successors-run.md)
- [A deputy's results filled its host's disk](bugs/cluster/bug-a-deputys-results-filled-its-disk.md)
- [A detached run failed of a broken history](bugs/cluster/bug-a-detached-run-failed-of-a-broken-history.md)
- [A detached run that did not fit had no `cause`](bugs/cluster/bug-a-detached-run-lost-its-cause.md)
- [A detached run's only host forked it from a restored disk](bugs/cluster/bug-a-detached-runs-only-host-forked-it.md)
- [A detached run that saves a state never ended](bugs/cluster/bug-a-detached-save-never-ended.md)
- [A disk from when a run had one host forked it](bugs/cluster/bug-a-disk-of-a-one-host-run-forked-it.md)
- [A documented key of the summary was renamed](bugs/cluster/bug-a-documented-key-of-the-summary-was-renamed.md)
- [A drain that overlapped the loss of a rack took the majority](bugs/cluster/bug-a-drain-beside-a-silent-rack-took-the-majority.md)
- [A drain of a drained host's old address drained nothing](bugs/cluster/bug-a-drain-by-address-drained-nothing.md)
- [A drain of the coordinator called the run over](bugs/cluster/bug-a-drain-of-the-coordinator-called-the-run-over.md)
- [A drain of the coordinating host returned before the hand-over](bugs/cluster/bug-a-drain-returned-before-the-hand-over.md)
- [A drained disk was forgotten, and voted again](bugs/cluster/bug-a-drained-disk-was-forgotten.md)
- [A drained host was forgotten, and kept its checkpoint](bugs/cluster/bug-a-drained-host-was-forgotten-and-kept-its-checkpoint.md)
- [A host that was drained while it hung woke as a member](bugs/cluster/bug-a-drained-host-woke-as-a-member.md)
- [A duel left a `resume` on two votes](bugs/cluster/bug-a-duel-left-a-resume-on-two-votes.md)
- [A failed `resume --as-new-run` released its hosts from the old run](bugs/cluster/bug-a-failed-new-run-released-the-old-one.md)
- [After a failed `resume`, a folder learnt of no new hosts](bugs/cluster/bug-a-failed-resume-stopped-the-hints.md)
- [While no checkpoint fitted, a host that kept failing kept the run at its start](bugs/cluster/bug-a-failing-host-kept-the-run-at-its-start.md)
- [A fetch of guests' files failed when hosts restarted in turn](bugs/cluster/bug-a-fetch-wrote-off-a-host-for-good.md)
- [An ended run that was freed could not regain its copies](bugs/cluster/bug-a-freed-run-could-not-regain-its-copies.md)
- [A full cluster expelled a sound host, or lost its majority](bugs/cluster/bug-a-full-cluster-expelled-a-sound-host.md)
- [A grown pack of whole stripes kept its extra bytes](bugs/cluster/bug-a-grown-pack-of-whole-stripes-kept-its-extra-bytes.md)
- [A coordinator that one host still heard held up the run](bugs/cluster/bug-a-half-cut-coordinator-held-the-run.md)
- [A drain or Ctrl-C in the last 100 ms hung the run](bugs/cluster/bug-a-held-worker-finished.md)
- [A host could not be added again at a new address](bugs/cluster/bug-a-host-could-not-be-added-at-a-new-address.md)
- [A host that was lost in its drain ended all saving](bugs/cluster/bug-a-host-lost-in-its-drain-ended-saving.md)
- [A host that was taken back exited with 0](bugs/cluster/bug-a-host-that-was-taken-back-exited-with-0.md)
- [While checkpoints did not fit, a host that had restarted was never taken back](bugs/cluster/bug-a-host-was-not-taken-back-without-a-checkpoint.md)
- [`collect` failed beside a host that had returned without room](bugs/cluster/bug-a-host-without-room-disowned-its-saved-records.md)
- [A late prune removed a pack that a repair had just brought](bugs/cluster/bug-a-late-prune-took-a-repaired-pack.md)
- [`collect` took a host that had been left out for a second history](bugs/cluster/bug-a-left-out-host-was-called-a-second-history.md)
- [A local host that was added again stayed drained](bugs/cluster/bug-a-local-host-that-was-added-again-stayed-drained.md)
- [A copy with another log's frames was collected as the run's](bugs/cluster/bug-a-log-was-read-without-its-checksum.md)
- [A relay's message of over 1 GiB killed its agent](bugs/cluster/bug-a-long-relay-message-killed-an-agent.md)
- [A lost host that had been added could not be left out](bugs/cluster/bug-a-lost-added-host-could-not-be-left-out.md)
- [`--save` did not outlast a lost host](bugs/cluster/bug-a-lost-host-interrupted-a-save.md)
- [A manifest called tapes synced after their sync had failed](bugs/cluster/bug-a-manifest-outran-a-failed-sync.md)
- [A measured run could not outlive a host that went on alone](bugs/cluster/bug-a-measured-run-could-not-outlive-its-lone-host.md)
- [A measured run failed for two histories, though only one had saved](bugs/cluster/bug-a-measured-run-failed-for-a-history-that-had-saved-nothing.md)
- [A member at a drained host's address was ignored](bugs/cluster/bug-a-member-at-a-drained-address-was-ignored.md)
- [Guests were moved for a burst that was over before they arrived](bugs/cluster/bug-a-move-for-a-burst-that-was-over.md)
- [A move gave guests back to a host that was still slow](bugs/cluster/bug-a-move-gave-guests-back-to-a-straggler.md)
- [A move could take a test's fault away](bugs/cluster/bug-a-move-took-a-tests-fault-away.md)
- [A host that had moved kept its old rack, or could not come back](bugs/cluster/bug-a-moved-host-kept-its-old-rack.md)
- [A host that had just moved was refused as its own twin](bugs/cluster/bug-a-moved-host-was-refused-as-its-own-twin.md)
- [A run failed at a needed host's fifth fault](bugs/cluster/bug-a-needed-host-was-not-awaited.md)
- [A new build overwrote an idle agent's worker](bugs/cluster/bug-a-new-build-overwrote-an-idle-agents-worker.md)
- [A new run counted an archive that refused it](bugs/cluster/bug-a-new-run-counted-an-archive-that-refused-it.md)
- [A new run refused its second archive](bugs/cluster/bug-a-new-run-refused-its-second-archive.md)
- [A pasted space made one rack two](bugs/cluster/bug-a-pasted-space-made-one-rack-two.md)
- [`hosts add` was refused because another host was paused](bugs/cluster/bug-a-paused-host-made-an-addition-fail.md)
- [A pack that had grown counted as sound, or as lost](bugs/cluster/bug-a-piece-that-had-grown-counted-as-sound.md)
- [A power cut forgot a drain](bugs/cluster/bug-a-power-cut-forgot-a-drain.md)
- [A power cut made a results folder forget the added hosts](bugs/cluster/bug-a-power-cut-lost-the-added-hosts.md)
- [A quota or a lack of inodes was a faulty disk](bugs/cluster/bug-a-quota-on-records-was-a-faulty-disk.md)
- [A rack that was cut off stopped a run for minutes](bugs/cluster/bug-a-rack-that-is-cut-off-stops-a-run-for-minutes.md)
- [A host at another's address got that one's rack](bugs/cluster/bug-a-rack-went-with-the-address.md)
- [The cluster file of `attach` or `collect` changed the next `resume`](bugs/cluster/bug-a-readers-cluster-file-changed-the-next-resume.md)
- [A host that `hosts add` had refused counted in the majority](bugs/cluster/bug-a-refused-host-counted-in-the-majority.md)
- [A refused resume stopped a detached run](bugs/cluster/bug-a-refused-resume-stopped-a-detached-run.md)
- [A refused round passed for the last checkpoint](bugs/cluster/bug-a-refused-round-passed-for-the-last-checkpoint.md)
- [A run that was refused stayed on its hosts](bugs/cluster/bug-a-refused-run-stayed-on-its-hosts.md)
- [A replay that was rehearsed gave two checkpoints one number](bugs/cluster/bug-a-rehearsed-replay-reused-a-checkpoints-number.md)
- [A repair copied part of a growing log, and its keeper was left out](bugs/cluster/bug-a-repair-copied-a-growing-log.md)
- [A repair waited for a hung source with every file](bugs/cluster/bug-a-repair-waited-for-a-hung-source-with-every-file.md)
- [A repeat from time 0 removed the only way on](bugs/cluster/bug-a-repeat-removed-the-only-way-on.md)
- [A container's restart kept additions to /etc/hosts](bugs/cluster/bug-a-restart-kept-additions-to-hosts.md)
- [A restarted coordinator drained itself for ever](bugs/cluster/bug-a-restarted-coordinator-drained-itself-for-ever.md)
- [A resume forgot a host at an added address](bugs/cluster/bug-a-resume-forgot-a-host-at-an-added-address.md)
- [A `resume` lost to the coordinator that it had stopped](bugs/cluster/bug-a-resume-lost-to-the-coordinator-that-it-stopped.md)
- [A `resume` was outbid by the recovery that it had caused](bugs/cluster/bug-a-resume-was-outbid-by-a-recovery.md)
- [A resumed run kept a warning of too few copies](bugs/cluster/bug-a-resumed-run-kept-a-warning-of-too-few-copies.md)
- [A run from a state counted another run's archive](bugs/cluster/bug-a-run-from-a-state-counted-another-runs-archive.md)
- [A run from a state had one file for both copies](bugs/cluster/bug-a-run-from-a-state-had-one-file-for-both-copies.md)
- [A run on one host called its state's records saved](bugs/cluster/bug-a-run-on-one-host-inherited-saved-records.md)
- [A detached run that did not fit tried for minutes, and said only `recovering`](bugs/cluster/bug-a-run-waited-for-room-in-silence.md)
- [A saved state was open to all users](bugs/cluster/bug-a-saved-state-was-open-to-all-users.md)
- [A whole `collect` kept the failure of an earlier one](bugs/cluster/bug-a-second-collect-kept-a-false-loss.md)
- [A second `discard` called the run going](bugs/cluster/bug-a-second-discard-called-the-run-going.md)
- [After two replays in a row, a run could stand still for ever](bugs/cluster/bug-a-second-stand-in-held-back-its-clocks.md)
- [A shared folder counted as two archives once its id was removed](bugs/cluster/bug-a-shared-folder-counted-twice-without-its-id.md)
- [An agent that was short of threads aborted on SIGTERM, and did not say what it lacked](bugs/cluster/bug-a-short-agent-aborted-on-sigterm.md)
- [Shutting a whole cluster down left its run on two votes](bugs/cluster/bug-a-shutdown-left-a-run-on-two-votes.md)
- [`--run ID/` wrecked a live run](bugs/cluster/bug-a-slash-after-an-id-wrecked-the-run.md)
- [A slow host at the start led to a plan that was ten times slower](bugs/cluster/bug-a-slow-host-at-the-start-split-sites.md)
- [A slower host kept a busy site](bugs/cluster/bug-a-slower-host-kept-a-busy-site.md)
- [A small first host failed a run that the second had room for](bugs/cluster/bug-a-small-first-host-failed-the-run.md)
- [A snapshot of one of two hosts elected itself](bugs/cluster/bug-a-snapshot-of-one-of-two-hosts-elected-itself.md)
- [A staggered restart ended a detached run](bugs/cluster/bug-a-staggered-restart-ended-a-detached-run.md)
- [A disk that stalled in a join failed a `resume`](bugs/cluster/bug-a-stall-in-a-join-failed-resume.md)
- [A state was refused once its cluster file had moved](bugs/cluster/bug-a-state-was-refused-once-its-cluster-file-had-moved.md)
- [A state's damaged summary refused the run](bugs/cluster/bug-a-states-damaged-summary-refused-the-run.md)
- [A stopped run on one host was refused after a restart](bugs/cluster/bug-a-stopped-run-on-one-host-was-refused-after-a-restart.md)
- [A summary was saved past the end](bugs/cluster/bug-a-summary-was-saved-past-the-end.md)
- [A swap with a drained host lost an address](bugs/cluster/bug-a-swap-with-a-drained-host-lost-an-address.md)
- [A swapped host that missed the takeover stayed lost](bugs/cluster/bug-a-swapped-host-that-missed-the-takeover-stayed-lost.md)
- [A takeover forgot the settings, and the hosts' names and roles](bugs/cluster/bug-a-takeover-forgot-the-settings.md)
- [A volume counted without its logs](bugs/cluster/bug-a-volume-counted-without-its-logs.md)
- [A detached run that only had to wait was ended](bugs/cluster/bug-a-waiting-run-was-ended.md)
- [A whole history was given up for a slow disk](bugs/cluster/bug-a-whole-history-was-given-up-for-a-slow-disk.md)
- [A wiped host's copy still counted](bugs/cluster/bug-a-wiped-hosts-copy-still-counted.md)
- [Records that were never saved bound the epochs after them](bugs/cluster/bug-abandoned-ending-becomes-the-result.md)
- [An abridged repeat leapt past its end, and lost records that were called saved](bugs/cluster/bug-abridged-repeat-leapt-past-its-end.md)
- [`hosts add` of a host behind a firewall never returned](bugs/cluster/bug-adding-a-cut-off-host-never-returned.md)
- [An agent aborted when it was short of threads](bugs/cluster/bug-agent-aborted-when-short-of-threads.md)
- [An agent aborted when a real-time signal killed its worker](bugs/cluster/bug-agent-aborts-on-a-real-time-signal.md)
- [`resume` made two hosts of an agent that was listed twice](bugs/cluster/bug-agent-listed-twice.md)
- [A local agent made a moved results folder again](bugs/cluster/bug-agent-made-a-moved-folder-again.md)
- [`hosts add` took a host that no other could call](bugs/cluster/bug-an-added-host-was-probed-one-way.md)
- [An addition at a drained host's address forgot that host](bugs/cluster/bug-an-addition-forgot-a-drained-disk.md)
- [An agent that had too few threads to start named no cause](bugs/cluster/bug-an-agent-that-could-not-start-named-no-cause.md)
- [An archive took the id of another history, and a copy of one was refused](bugs/cluster/bug-an-archive-took-the-id-of-another-history.md)
- [Nothing copied an ended run's logs again after an upgrade](bugs/cluster/bug-an-ended-runs-logs-were-never-copied-again.md)
- [Ctrl-C waited for a whole replay](bugs/cluster/bug-an-interrupt-waited-for-a-replay.md)
- [An unfinished run of an older build made every SIGTERM fail](bugs/cluster/bug-an-older-builds-run-made-sigterm-fail.md)
- [`resume` called an added host that its cluster file left out](bugs/cluster/bug-an-omitted-host-was-still-called.md)
- [An unusable place for a state was found only after the run](bugs/cluster/bug-an-unusable-place-for-a-state-was-found-too-late.md)
- [Gigabytes of messages of one size, and then of another, failed the run](bugs/cluster/bug-arena-kept-freed-blocks-for-one-size.md)
- [`attach` passed a gutted folder, and overlooked rolled-back hosts](bugs/cluster/bug-attach-believed-its-folder-and-the-hosts.md)
- [`attach` forgot the added hosts during a takeover](bugs/cluster/bug-attach-forgot-the-added-hosts-in-a-takeover.md)
- [Attach gave no backtrace](bugs/cluster/bug-attach-gave-no-backtrace.md)
- [`attach` gave up on a run whose coordinator it could not reach](bugs/cluster/bug-attach-gave-up-on-an-unreachable-coordinator.md)
- [Attach hung after the hosts got new addresses](bugs/cluster/bug-attach-hung-after-hosts-got-new-addresses.md)
- [After `attach`, `saved_until_ns` passed what the folder had, and then went back](bugs/cluster/bug-attach-took-saved-until-back.md)
- [A backup by hard links failed a live run's host, and then changed](bugs/cluster/bug-backup-failed-a-live-host.md)
- [`recvmmsg`'s timeout hid a well-known hang](bugs/cluster/bug-batch-timeout-ended-a-wait.md)
- [After a rack had been away, both copies fell back into the other](bugs/cluster/bug-both-copies-fell-back-into-one-rack.md)
- [Both copies stayed on one machine after another machine's host was back](bugs/cluster/bug-both-copies-on-one-machine.md)
- [On Btrfs a run filled its own disk, and lost the host](bugs/cluster/bug-btrfs-let-a-run-fill-its-own-disk.md)
- [Cheap checkpoints blinded the balancer](bugs/cluster/bug-cheap-checkpoints-blinded-the-balancer.md)
- [A checkpoint took the room that guests' files needed](bugs/cluster/bug-checkpoint-takes-the-room-of-files.md)
- [`collect` called a detached run that had failed "interrupted"](bugs/cluster/bug-collect-called-a-failed-run-interrupted.md)
- [`collect` called saved what one clerk proved](bugs/cluster/bug-collect-called-saved-what-one-clerk-proved.md)
- [`collect` called a lone host's unsaved records lost](bugs/cluster/bug-collect-calls-a-lone-hosts-unsaved-records-lost.md)
- [`collect` could hide missing copies from the tests](bugs/cluster/bug-collect-could-hide-missing-copies-from-tests.md)
- [`collect` counted a copy that was not synced](bugs/cluster/bug-collect-counted-an-unsynced-copy.md)
- [`collect` counted copies that had rotted](bugs/cluster/bug-collect-counted-rotten-copies.md)
- [`collect` called records gone that lay on hosts with another key](bugs/cluster/bug-collect-did-not-name-refusing-hosts.md)
- [A `collect` that failed midway left a guest with part of its files](bugs/cluster/bug-collect-leaves-half-the-files.md)
- [`collect --cluster` missed a host that another folder's `resume` had brought](bugs/cluster/bug-collect-missed-a-host-that-a-resume-brought.md)
- [`collect` found no run while a `resume` began](bugs/cluster/bug-collect-missed-a-setup-that-was-replaced.md)
- [`collect` called records lost that had moved](bugs/cluster/bug-collect-missed-copies-that-moved.md)
- [`collect` of a live run reported a lost ledger](bugs/cluster/bug-collect-of-a-live-run-reported-a-loss.md)
- [`collect` preferred a broken history to a whole one](bugs/cluster/bug-collect-preferred-a-broken-history.md)
- [Each `collect` set a guest's folder aside once more](bugs/cluster/bug-collect-set-a-folder-aside-again.md)
- [`collect` called a ledger saved that only one host had](bugs/cluster/bug-collect-shows-an-uncommitted-ledger.md)
- [`collect` waited for a silent host once for each large file](bugs/cluster/bug-collect-waits-for-each-file.md)
- [Commands that were cut short left false states](bugs/cluster/bug-commands-left-stale-states.md)
- [Commands lost a run whose hosts had changed](bugs/cluster/bug-commands-lost-a-run-whose-hosts-had-changed.md)
- [Commands missed hosts of an ended run](bugs/cluster/bug-commands-missed-hosts-of-an-ended-run.md)
- [Copies on a silent host still counted](bugs/cluster/bug-copies-on-a-silent-host-still-counted.md)
- [One recovery left both copies of a pack on neighbours](bugs/cluster/bug-copies-on-neighbours.md)
- [A core file made the host supply all of a program's shared memory](bugs/cluster/bug-core-file-fills-host.md)
- [A host that was cut off from one peer lost its vote](bugs/cluster/bug-cut-off-host-loses-its-vote.md)
- [Files that guests did not leave kept the others from their copies](bugs/cluster/bug-dead-files-kept-final-files-from-their-copies.md)
- [Deputies that killed their agents were tried for ever](bugs/cluster/bug-deputies-that-killed-their-agents-were-tried-for-ever.md)
- [`resume --detach` failed in the archive of an ended run](bugs/cluster/bug-detach-failed-in-the-archive-of-an-ended-run.md)
- [`resume --detach` left before the hosts had their logs back](bugs/cluster/bug-detach-left-before-the-refill.md)
- [Detaching lost the run's id in silence](bugs/cluster/bug-detach-lost-the-id-in-silence.md)
- [`--detach` succeeded though the hosts could not call each other](bugs/cluster/bug-detach-succeeded-though-the-hosts-could-not-meet.md)
- [`discard` could not free a full disk, or remove a run without a majority](bugs/cluster/bug-discard-could-not-free-a-full-disk-or-an-orphaned-run.md)
- [`discard` left three kinds of data on the hosts](bugs/cluster/bug-discard-left-runs-behind.md)
- [`discard` never gave up an added member](bugs/cluster/bug-discard-never-gave-up-an-added-member.md)
- [`discard` took a half upgraded run for stopped](bugs/cluster/bug-discard-took-a-half-upgraded-run-for-stopped.md)
- [`discard` took silent added hosts for gone, and removed a run that was going on](bugs/cluster/bug-discard-took-added-hosts-for-gone.md)
- [`discard` waited for a host that was gone for good](bugs/cluster/bug-discard-waited-for-a-host-that-was-gone-for-good.md)
- [`--disk` missed a coordinator's folder and sent files](bugs/cluster/bug-disk-limit-missed-the-coordinator-and-sent-files.md)
- [A disk that another program had filled was taken for the run's doing, and the other way round](bugs/cluster/bug-disk-that-others-filled-was-taken-for-the-runs-doing.md)
- [A host that was told twice to hold wrote its checkpoint twice](bugs/cluster/bug-doubled-hold-rewrote-a-checkpoint.md)
- [Code that could not be rewritten got the host's answers](bugs/cluster/bug-doubtful-code-saw-the-host.md)
- [An endless walk over scattered pages is called stuck late](bugs/cluster/bug-endless-scattered-walk-is-called-stuck-late.md)
- [An even split failed a run whose coordinator reached every host](bugs/cluster/bug-even-split-runs-out-of-cuts.md)
- [Every host called one survivor at once](bugs/cluster/bug-every-host-called-one-at-once.md)
- [One failed read deleted a host's vote and ledger](bugs/cluster/bug-failed-read-deleted-votes.md)
- [A `resume` that failed could say that less was saved than its folder showed](bugs/cluster/bug-failed-resume-shows-more-than-is-saved.md)
- [A failed `resume` left a false `copies`, and a killed one its folders](bugs/cluster/bug-failed-resumes-left-claims-and-folders.md)
- [Four seeds of the storm failed](bugs/cluster/bug-four-seeds-of-the-storm-still-fail.md)
- [`free` ended a quiet run's coordinator](bugs/cluster/bug-free-ended-a-quiet-runs-coordinator.md)
- [`free` filled the disks that it was to empty](bugs/cluster/bug-free-filled-the-disks-that-it-was-to-empty.md)
- [`free` refused sound archives, and some remedies led nowhere](bugs/cluster/bug-free-refused-sound-archives-and-gave-dead-ends.md)
- [Frequent checkpoints put off a move for ever](bugs/cluster/bug-frequent-checkpoints-put-off-a-move.md)
- [Full disks were said to have lost the run](bugs/cluster/bug-full-disks-were-said-to-have-lost-the-run.md)
- [Generated code under `cpu: free` got the host's random numbers](bugs/cluster/bug-generated-code-saw-the-host.md)
- [Guests were moved for speed as their run ended](bugs/cluster/bug-guests-moved-for-speed-as-the-run-ended.md)
- [Guests stayed on the spares](bugs/cluster/bug-guests-stayed-on-spares.md)
- [Guests were moved for room that nobody lacked, or on one look](bugs/cluster/bug-guests-were-moved-for-nothing.md)
- [A crash while a host was replaced could cost a majority](bugs/cluster/bug-half-replaced-host-costs-a-majority.md)
- [`resume` and `collect` changed files that were hard links of results](bugs/cluster/bug-hard-links-changed-with-results.md)
- [A sparse file's holes travelled as zeros](bugs/cluster/bug-holes-travelled-as-zeros.md)
- [Ordinary settings of a host's memory failed a run, and the message blamed others](bugs/cluster/bug-hosts-address-settings-were-refused.md)
- [Hosts whose CPUs or decoders differed shared a run unseen](bugs/cluster/bug-hosts-whose-cpus-differ.md)
- [Hosts with different instruction sets counted as one kind](bugs/cluster/bug-hosts-with-other-instructions-were-one-kind.md)
- [Hosts that had lacked a file were never tried again, yet counted as stand-ins](bugs/cluster/bug-hosts-without-guests-were-misjudged.md)
- [A disk that hung as a checkpoint began kept the host's workers](bugs/cluster/bug-hung-checkpoint-folder-kept-workers.md)
- [Ctrl-C was ignored while hosts joined](bugs/cluster/bug-interrupts-ignored-while-hosts-join.md)
- [A folder that was pruned meanwhile cut a host's inventory short](bugs/cluster/bug-inventory-cut-short.md)
- [A host that was down as `resume` began was never taken back](bugs/cluster/bug-late-host-was-refused-for-good.md)
- [An order that arrived late on an old connection deafened hosts, or ended the next coordinator](bugs/cluster/bug-late-orders-from-old-connections.md)
- [A saved state's logs passed for those of a host that had lost its vote](bugs/cluster/bug-lent-logs-passed-for-a-lost-vote.md)
- [Links' totals were wrong after a recovery or a move](bugs/cluster/bug-link-totals-after-a-recovery.md)
- [After a rehearsed recovery no host read its own log again](bugs/cluster/bug-log-unread-after-rehearsal.md)
- [Without votes, `collect` stopped short of what was saved](bugs/cluster/bug-logs-alone-stopped-short.md)
- [Sound logs could not be collected without a vote](bugs/cluster/bug-logs-useless-without-a-vote.md)
- [A host that went on alone called saved what the other had never heard of](bugs/cluster/bug-lone-host-saves-an-uncommitted-ledger.md)
- [A very long host timeout overflowed](bugs/cluster/bug-long-host-timeout-overflowed.md)
- [Losses that a host reported itself counted against no limit](bugs/cluster/bug-losses-without-limit.md)
- [Parity that a power cut took was never made again](bugs/cluster/bug-lost-parity-was-never-made-again.md)
- [Losing a hundred hosts at once lost all the others too](bugs/cluster/bug-many-losses-at-once-lost-every-host.md)
- [A host that lacked a file which guests had used ended a recovery](bugs/cluster/bug-missing-program-ended-a-recovery.md)
- [Mistyped quantities were read as others](bugs/cluster/bug-mistyped-quantities.md)
- [A modelled host said that it had finished pruning when it had not](bugs/cluster/bug-model-answered-before-it-had-pruned.md)
- [A detached run stood still, though a command had found its moved hosts](bugs/cluster/bug-moved-hosts-were-not-told-of-each-other.md)
- [Upgraded agents left a detached run that no build could resume](bugs/cluster/bug-new-agents-rewrote-an-old-builds-votes.md)
- [After `free`, no folder served a new run](bugs/cluster/bug-no-folder-served-a-new-run-after-free.md)
- [Nothing renewed the parity of an ended run's logs](bugs/cluster/bug-nothing-renewed-an-ended-runs-parity.md)
- [Nothing reread an ended run's files](bugs/cluster/bug-nothing-reread-an-ended-runs-files.md)
- [One host whose workers kept dying used up the run's tries](bugs/cluster/bug-one-bad-host-used-up-the-tries.md)
- [One shared folder counted as two archives](bugs/cluster/bug-one-folder-counted-as-two-archives.md)
- [`attach` called something saved that only one host could prove](bugs/cluster/bug-one-hosts-proof-counted-as-two.md)
- [One lost final file kept the others uncopied](bugs/cluster/bug-one-lost-final-file-kept-the-others-uncopied.md)
- [One lost host filled the survivors' disks in turn, and the run failed for good](bugs/cluster/bug-one-lost-host-fills-the-other-disks.md)
- [One old disk left the newest ledger without a log](bugs/cluster/bug-one-old-disk-broke-the-newest-ledger.md)
- [A host with another version of a program could end a recovery](bugs/cluster/bug-one-other-program-ended-a-recovery.md)
- [Drains or losses left all copies in one rack, with no warning](bugs/cluster/bug-one-rack-was-left-without-a-warning.md)
- [Ordinary names of racks were refused, and look-alike letters made two racks](bugs/cluster/bug-ordinary-names-of-racks-were-refused.md)
- [`collect` and `resume` cut sound output before they could replace it](bugs/cluster/bug-output-cut-before-replaced.md)
- [Damage between a worker's write and the agent's checksum was committed as sound](bugs/cluster/bug-pack-damaged-before-its-checksum.md)
- [What `collect` showed of partly lost records lacked the last packets](bugs/cluster/bug-partial-collect-lacks-packets.md)
- [`peak_memory_bytes` left out whole guests](bugs/cluster/bug-peak-memory-left-out-guests.md)
- [A quota was taken for a worker's death](bugs/cluster/bug-quota-was-a-workers-death.md)
- [`no majority` hid why the hosts could not join](bugs/cluster/bug-reason-hid-why-hosts-were-refused.md)
- [A recovery named hosts twice, and members as lost](bugs/cluster/bug-recovery-named-members-as-lost.md)
- [A repair that had no room to mend a log hung the run](bugs/cluster/bug-repair-without-room-to-mend-hung.md)
- [Repeated records took their room again](bugs/cluster/bug-repeated-records-took-their-room-again.md)
- [A replaced host took its successor's number](bugs/cluster/bug-replaced-host-took-its-successors-seat.md)
- [`hosts` and SIGTERM never ended while a detached run waited for a file](bugs/cluster/bug-requests-waited-for-deputies-that-waited.md)
- [`resume` began a run again on hosts that had never voted in it](bugs/cluster/bug-resume-began-a-run-again-without-a-majority.md)
- [A detached run's folder said so for too long](bugs/cluster/bug-resume-detach-succeeded-without-hosts.md)
- [`resume` forgot the rack that `hosts add` had named](bugs/cluster/bug-resume-forgot-the-rack-of-an-addition.md)
- [`resume --cluster` used hosts that its file left out](bugs/cluster/bug-resume-guessed-whether-its-file-had-changed.md)
- [`resume` ignored the spares of its cluster file](bugs/cluster/bug-resume-ignored-its-spares.md)
- [`resume` kept to the wrong hosts](bugs/cluster/bug-resume-kept-the-wrong-hosts.md)
- [`resume` called a copy completed that had only part of the results](bugs/cluster/bug-resume-passed-off-a-torn-copy.md)
- [After two hosts swapped addresses, `resume` swapped their racks](bugs/cluster/bug-resume-swapped-racks-back.md)
- [`resume` of a `--save` gave status 0 with no state](bugs/cluster/bug-resumed-save-gave-status-0.md)
- [A host that returned to a lone one gave up its checkpoint before it had the newer one](bugs/cluster/bug-returning-host-pruned-before-copying.md)
- [Room that was freed late failed a run](bugs/cluster/bug-room-that-was-freed-late-failed-a-run.md)
- [A rotten pack failed a run on two hosts, though the other copy was sound](bugs/cluster/bug-rotten-pack-of-two-hosts.md)
- [Ordinary settings of a host failed a run, or went unseen](bugs/cluster/bug-settings-of-a-host-failed-a-run.md)
- [Code in a shared mapping of a file got the host's answers](bugs/cluster/bug-shared-code-of-a-file-saw-the-host.md)
- [SIGTERM between two coordinators skipped the drain](bugs/cluster/bug-sigterm-between-coordinators-skipped-the-drain.md)
- [SIGTERM in a takeover never ended the agent](bugs/cluster/bug-sigterm-in-a-takeover-never-ended-the-agent.md)
- [SIGTERM waited for a deposed coordinator](bugs/cluster/bug-sigterm-waited-for-a-deposed-coordinator.md)
- [A silent host slowed `resume`, and a cut failed it](bugs/cluster/bug-silent-host-slowed-or-failed-resume.md)
- [The clock ran on past a silent host without guests](bugs/cluster/bug-silent-host-without-guests.md)
- [A slow copy was taken for a stall in saving](bugs/cluster/bug-slow-copy-was-a-stall-in-saving.md)
- [A file that compressed well made sound hosts unfit](bugs/cluster/bug-slow-disk-at-the-start-made-hosts-unfit.md)
- [A state that took over a minute to fetch was refused](bugs/cluster/bug-slow-state-was-refused.md)
- [A slow uplink made sound hosts unfit](bugs/cluster/bug-slow-uplink-made-hosts-unfit.md)
- [Small files crossed the network sixty times](bugs/cluster/bug-small-files-crossed-the-network-sixty-times.md)
- [Scattered copies of up to 8 KiB were too cheap](bugs/cluster/bug-some-memory-work-is-too-cheap.md)
- [A stalled tunnel, or `localhost` in a cluster file, hung a run](bugs/cluster/bug-stalled-tunnel-hung-a-run.md)
- [One host whose workers always stalled held the run for ever longer](bugs/cluster/bug-stalling-host-held-the-run.md)
- [`stop` and `hosts` missed a moved study's hosts](bugs/cluster/bug-stop-and-hosts-missed-a-moved-studys-hosts.md)
- [Stop called a running run not running](bugs/cluster/bug-stop-called-a-running-run-not-running.md)
- [`stop` chose between two histories](bugs/cluster/bug-stop-chose-between-two-histories.md)
- [Stop waited for a run that had been resumed](bugs/cluster/bug-stop-waited-for-the-next-term.md)
- [Summaries said what no longer held](bugs/cluster/bug-summaries-said-what-no-longer-held.md)
- [The storm's audit blamed `attach` for output that a power loss had taken](bugs/cluster/bug-the-audit-blamed-attach-for-a-power-loss.md)
- [The storm's audit knew a rotten file by only one of its names](bugs/cluster/bug-the-audit-knew-a-rotten-file-by-one-name.md)
- [The mender gave up too soon, and kept spare copies](bugs/cluster/bug-the-mender-gave-up-too-soon.md)
- [The repair of a scenario's file took a disk's reserve](bugs/cluster/bug-the-repair-of-a-sent-file-took-the-reserve.md)
- [The seeded schedules misjudged three things](bugs/cluster/bug-the-storm-misjudged-three-things.md)
- [With `copies: 3`, three voters saved on two disks after a cut](bugs/cluster/bug-three-voters-saved-on-two.md)
- [Tight disks cost more speed and checkpoints than they needed](bugs/cluster/bug-tight-disks-cost-speed-and-checkpoints.md)
- [The summary claimed two copies too soon](bugs/cluster/bug-two-copies-were-claimed-too-soon.md)
- [Two damaged copies were not pieced together](bugs/cluster/bug-two-damaged-copies-were-not-pieced-together.md)
- [Two `resume` commands both failed](bugs/cluster/bug-two-resumes-both-failed.md)
- [Two sound hosts of three waited for the third](bugs/cluster/bug-two-sound-hosts-of-three-waited-for-the-third.md)
- [A host that could not run a guest was found only when its workers died](bugs/cluster/bug-unfit-hosts-failed-in-the-run.md)
- [`--until` could lie before the state of `--from`](bugs/cluster/bug-until-before-the-state.md)
- [A `resume` that reached no host made `verify` fail](bugs/cluster/bug-verify-fails-after-a-resume-without-hosts.md)
- [A run or a command waited for minutes](bugs/cluster/bug-waits-without-end.md)
- [Writers took room that another had counted on](bugs/cluster/bug-writers-of-files-did-not-reserve.md)
- [The mender shared its partial files with others](bugs/cluster/the-mender-shared-its-partial-files-with-others.md)
- [The storm's cluster file went stale](bugs/cluster/the-storms-cluster-file-went-stale.md)

## bugs/engine

- [A cue from afar let a worker pass its horizon](bugs/engine/bug-a-cue-came-while-the-horizon-was-read.md)
- [A worker's death was taken for a cut](bugs/engine/bug-a-dead-worker-was-taken-for-a-cut.md)
- [A far client all but stopped a data centre that was split among hosts](bugs/engine/bug-a-far-client-stopped-a-split-data-centre.md)
- [A fast plan kept guests on a disk that was filling](bugs/engine/bug-a-fast-plan-kept-a-disk-full.md)
- [A lost host ran on past its stand-in's feed](bugs/engine/bug-a-lost-host-ran-on-past-its-feed.md)
- [A mute stand-in settled no waybill](bugs/engine/bug-a-mute-stand-in-settled-no-waybill.md)
- [A short pause of a host lost `when` events](bugs/engine/bug-a-pause-lost-when-events.md)
- [A quiet stand-in did not leave its checkpoint](bugs/engine/bug-a-quiet-stand-in-never-left-its-checkpoint.md)
- [A released worker ran on an old permit](bugs/engine/bug-a-released-worker-ran-on-an-old-permit.md)
- [A replay after a failed exit was called different](bugs/engine/bug-a-replay-after-a-failed-exit-was-called-different.md)
- [A replay was over before it began](bugs/engine/bug-a-replay-was-over-before-it-began.md)
- [A skip let a worker pass its horizon](bugs/engine/bug-a-skip-raised-a-stale-booking.md)
- [A skip stopped a run before its `--until`](bugs/engine/bug-a-skip-stopped-a-run-before-its-instant.md)
- [A skip to the end was never told](bugs/engine/bug-a-skip-to-the-end-was-never-told.md)
- [A stand-in and a survivor waited for each other](bugs/engine/bug-a-stand-in-and-a-survivor-waited-for-each-other.md)
- [A stand-in forgot what it had sent](bugs/engine/bug-a-stand-in-forgot-what-it-had-sent.md)
- [A stand-in's packet woke nobody](bugs/engine/bug-a-stand-ins-packet-woke-nobody.md)
- [A run that starts on busy cores stays narrow](bugs/engine/bug-a-start-on-busy-cores-stays-narrow.md)
- [A survivor kept a lost host's link after the replay](bugs/engine/bug-a-survivor-kept-a-lost-hosts-link.md)
- [A `when` on a link with background traffic gave each plan its own digest](bugs/engine/bug-a-when-beside-background-gave-each-plan-a-digest.md)
- [A busy worker was taken for a cut link](bugs/engine/bug-busy-worker-looked-like-a-cut.md)
- [`core_at` changed the run](bugs/engine/bug-core-at-changed-the-run.md)
- [Fellows crawled up to their checkpoint](bugs/engine/bug-fellows-crawled-up-to-their-checkpoint.md)
- [Hosts that were no neighbours shared no promises](bugs/engine/bug-hosts-that-were-no-neighbours-shared-no-promises.md)
- [A host whose disk hung kept its workers after the run had left it](bugs/engine/bug-hung-disk-keeps-its-workers.md)
- [Over 2 GiB of output between two cuts aborted the worker](bugs/engine/bug-much-output-in-one-round.md)
- [Plans did not know guests' sizes, so runs failed with no fault](bugs/engine/bug-plans-do-not-know-guests-sizes.md)
- [Python and Java aborted the worker before Linux 6.7](bugs/engine/bug-sealed-copy-on-older-linux.md)
- [Ordinary pointer bugs changed a neighbour or killed the worker](bugs/engine/bug-stray-pointers-reached-others.md)
- [New workers raced the removal of the last ones' files](bugs/engine/bug-workers-raced-the-removal-of-old-files.md)
- [Workers could run on two kinds of core](bugs/engine/bug-workers-ran-on-two-kinds-of-core.md)

## bugs/files

- [A backup's log was cut back where links are not counted](bugs/files/bug-a-backups-log-was-cut-back-on-sshfs.md)
- [A bracketed folder came empty](bugs/files/bug-a-bracketed-folder-came-empty.md)
- [A forked child had no faults of its own on mapped files](bugs/files/bug-a-childs-file-faults-were-free.md)
- [Beside a copy of one disk, nobody took a run over](bugs/files/bug-a-copied-disk-stopped-all-takeovers.md)
- [A copy that was made in mid-run did not read](bugs/files/bug-a-copy-made-in-mid-run-did-not-read.md)
- [A damaged file outlived its image](bugs/files/bug-a-damaged-file-outlived-its-image.md)
- [A deep mount killed a VM's worker](bugs/files/bug-a-deep-mount-killed-a-vms-worker.md)
- [A process guest's disk never ran out of inodes](bugs/files/bug-a-disk-never-ran-out-of-inodes.md)
- [A direct write that failed had met no fault](bugs/files/bug-a-failed-direct-write-met-no-fault.md)
- [A failed disk took the page cache from the sound ones](bugs/files/bug-a-failed-disk-took-the-whole-cache.md)
- [A failed sync at a run's end was forgotten](bugs/files/bug-a-failed-sync-at-the-end-was-forgotten.md)
- [A fetch gave up though each block had a sound copy](bugs/files/bug-a-fetch-gave-up-though-each-block-was-sound.md)
- [A final file that had grown counted as a copy](bugs/files/bug-a-final-file-that-had-grown-counted-as-a-copy.md)
- [A folder's sync skipped the pages that were written early](bugs/files/bug-a-folders-sync-skipped-early-writes.md)
- [A full disk took new names, and fallocate forgot a size](bugs/files/bug-a-full-disk-took-new-names.md)
- [A guest's link displaced the user's folder](bugs/files/bug-a-guests-link-displaced-the-users-folder.md)
- [A disk that a `when` or a pick healed stayed stalled](bugs/files/bug-a-healed-disk-stayed-stalled.md)
- [A hard link under the taker's mount failed a copy](bugs/files/bug-a-hidden-hard-link-failed-a-copy.md)
- [A hung mount under a large file held a run's ending for good](bugs/files/bug-a-hung-mount-held-the-ending.md)
- [A kill emptied a copied folder](bugs/files/bug-a-kill-emptied-a-copied-folder.md)
- [A kill lost a page that ext4 had zeroed in part](bugs/files/bug-a-kill-lost-a-partly-zeroed-page.md)
- [A folder that the guest had made hid a new image's files](bugs/files/bug-a-made-folder-hid-a-new-images-files.md)
- [A mount missed the disk around it](bugs/files/bug-a-mount-missed-the-disk-around-it.md)
- [A new image made a mount count as moved](bugs/files/bug-a-new-image-made-a-mount-count-as-moved.md)
- [A new run did not make lost final files again](bugs/files/bug-a-new-run-did-not-remake-lost-final-files.md)
- [A final pack that had lost its end was not mended](bugs/files/bug-a-pack-that-lost-its-end-was-not-mended.md)
- [A passing error was called a lost file](bugs/files/bug-a-passing-error-was-called-a-lost-file.md)
- [A folder's read-only second place missed its writes](bugs/files/bug-a-read-only-second-place-missed-writes.md)
- [A resume without a majority changed the folder's cluster file](bugs/files/bug-a-refused-resume-changed-the-cluster-file.md)
- [A removed name came back with a later image](bugs/files/bug-a-removed-name-came-back-with-an-image.md)
- [Disks that lost only their last commit took back what was saved](bugs/files/bug-a-rollback-of-one-commit-went-unseen.md)
- [A run that left less did not fit at its end](bugs/files/bug-a-run-that-left-less-did-not-fit.md)
- [A second fetch kept the first one's link](bugs/files/bug-a-second-fetch-kept-the-first-ones-link.md)
- [A sent folder displaced a mount](bugs/files/bug-a-sent-folder-displaced-a-mount.md)
- [A synchronous write that ended short was never synced](bugs/files/bug-a-short-synchronous-write-was-not-synced.md)
- [A slow disk outlasted its `for`](bugs/files/bug-a-slow-disk-outlasted-its-for.md)
- [A stalled disk held no process](bugs/files/bug-a-stalled-disk-held-no-process.md)
- [A power loss took an `fallocate` that ext4 had committed](bugs/files/bug-a-synced-fallocate-was-lost.md)
- [A VM's further disk was found too small only in the run](bugs/files/bug-a-vms-disk-was-found-too-small-late.md)
- [A VM's results had a stray folder](bugs/files/bug-a-vms-results-had-a-stray-folder.md)
- [A VM's results lacked a volume](bugs/files/bug-a-vms-results-lacked-a-volume.md)
- [An earlier release's equal files could not be fetched](bugs/files/bug-an-earlier-releases-equal-files-could-not-be-fetched.md)
- [An emptied disk kept an old second place](bugs/files/bug-an-emptied-disk-kept-an-old-second-place.md)
- [An emptied volume was filled from the old image](bugs/files/bug-an-emptied-volume-was-filled-from-the-old-image.md)
- [With little room, an equal file cost a whole fetch, and a wrong mode stayed](bugs/files/bug-an-equal-file-cost-a-whole-fetch.md)
- [A mapped file that was larger than the cache gave SIGBUS on a sound disk](bugs/files/bug-an-evicted-page-was-taken-for-a-failed-read.md)
- [An old disk and an empty one saved a second history](bugs/files/bug-an-old-disk-and-an-empty-one-saved-a-second-history.md)
- [An upgrade kept the old program](bugs/files/bug-an-upgrade-kept-the-old-program.md)
- [Any sync saved other files' names](bugs/files/bug-any-sync-saved-all-names.md)
- [A call acted before the disk had read its structure](bugs/files/bug-calls-acted-before-their-structures-were-read.md)
- [Calls that waited for the disk did not hold their file's position](bugs/files/bug-calls-did-not-hold-their-position.md)
- [A call read mapped holes for which `/dev/shm` had no room](bugs/files/bug-calls-read-holes-that-had-no-room.md)
- [A call got the bytes of a mapped page that the disk failed to read](bugs/files/bug-calls-read-pages-that-the-disk-cannot.md)
- [Writes kept set-id bits, and two smaller differences](bugs/files/bug-changes-lacked-side-effects.md)
- [A truncation landed in the middle of a write](bugs/files/bug-changes-landed-inside-a-write.md)
- [`collect` exited with 0 and left a damaged file](bugs/files/bug-collect-passed-over-a-damaged-file.md)
- [`collect` removed what a user had put beside a guest's files](bugs/files/bug-collect-removed-a-users-files.md)
- [A check's command passed a folder that lacked a file](bugs/files/bug-command-judged-a-damaged-folder.md)
- [An agent's data was open to every user, and it took a folder that another user owned](bugs/files/bug-data-folder-open-to-others.md)
- [A data folder without hard links failed on large files, and a full one did not name the file](bugs/files/bug-data-folder-without-hard-links.md)
- [Dead blocks stayed until a guest wrote again](bugs/files/bug-dead-blocks-stayed-until-the-next-write.md)
- [With a kill to come, deleted files filled the host's disk](bugs/files/bug-deleted-files-filled-the-host.md)
- [What root did in `/dev` outlived a `kill`](bugs/files/bug-dev-outlived-a-kill.md)
- [`/dev/shm` had no size](bugs/files/bug-dev-shm-had-no-size.md)
- [Sectors that were written directly survived as a hole](bugs/files/bug-direct-sectors-survived-as-a-hole.md)
- [A direct read showed pages that the disk never took](bugs/files/bug-direct-transfers-saw-failed-pages.md)
- [`discard` called the only copy a spare](bugs/files/bug-discard-called-the-only-copy-a-spare.md)
- [A disk that failed as the first workers started refused the run](bugs/files/bug-disk-fault-at-the-start-refused-the-run.md)
- [A change of `clock.drift` bent the waits for the disk and the uplink](bugs/files/bug-drift-bent-the-disk.md)
- [Each worker saved the same final file again](bugs/files/bug-each-worker-saved-the-same-final-file.md)
- [Early write-back flooded the disk, and waiting for it returned at once](bugs/files/bug-early-write-back-flooded-the-disk.md)
- [Hosts whose disks were all equally slow were left out in turn](bugs/files/bug-equally-slow-disks-were-left-out-in-turn.md)
- [Other errors came before `EROFS`](bugs/files/bug-errors-came-before-erofs.md)
- [An exit dropped an asynchronous sync](bugs/files/bug-exit-dropped-an-asynchronous-sync.md)
- [A failed write took an earlier one along, or was saved after all](bugs/files/bug-failed-page-took-its-earlier-write-along.md)
- [A write that the disk had failed was in the file](bugs/files/bug-failed-writes-landed.md)
- [A run that was killed before its hosts knew it kept its folder](bugs/files/bug-false-start-kept-its-folder.md)
- [`fault_seed` did not move failed syncs or look-ups](bugs/files/bug-fault-seed-did-not-move-errors.md)
- [Faults on mapped files were nearly free](bugs/files/bug-faults-on-mapped-files-were-nearly-free.md)
- [Sent files did not come back to an emptied disk or a tmpfs](bugs/files/bug-files-did-not-come-back.md)
- [A scenario's files lose their permission bits](bugs/files/bug-files-lose-their-permission-bits.md)
- [A folder that a service bound twice became two](bugs/files/bug-folder-bound-twice-split.md)
- [A folder that a failed try had made was never synced into its parent](bugs/files/bug-folder-of-a-failed-try-was-never-synced.md)
- [Deleting or truncating a large cached file took no time](bugs/files/bug-freeing-cached-pages-was-free.md)
- [Further disks gave wrong times](bugs/files/bug-further-disks-gave-wrong-times.md)
- [A half-cached read gave only an error](bugs/files/bug-half-cached-read-gave-only-an-error.md)
- [A folder that was handed on lost files, or kept stale ones](bugs/files/bug-handed-on-folder-lost-covered-files.md)
- [Hard links took quadratic time](bugs/files/bug-hard-links-took-quadratic-time.md)
- [A write that was held up landed in the folder that had replaced its own](bugs/files/bug-held-up-write-reached-the-next-folder.md)
- [A huge sparse file of the scenario killed workers](bugs/files/bug-huge-sparse-file-killed-workers.md)
- [A disk that hung on a sent file held up a run's start for a minute](bugs/files/bug-hung-join-held-up-the-start.md)
- [A read or write that hung was never noticed](bugs/files/bug-hung-reads-unnoticed.md)
- [Sequences that shared a descriptor got no read-ahead](bugs/files/bug-interleaved-reads-got-no-read-ahead.md)
- [`io_destroy` dropped a sync in flight](bugs/files/bug-io-destroy-dropped-a-sync.md)
- [A pattern of keep missed a volume](bugs/files/bug-keep-missed-a-volume.md)
- [A kill undid truncations that were saved, and kept attributes and room that were not](bugs/files/bug-kill-mishandled-sizes-attributes-and-room.md)
- [A kill removed a link to a mounted file](bugs/files/bug-kill-removed-a-link-to-a-mounted-file.md)
- [A large write took effect before the disk had read its source](bugs/files/bug-large-write-ran-ahead-of-its-source.md)
- [A later hint lost pages that had been written](bugs/files/bug-later-hint-lost-written-pages.md)
- [Links in a results folder made commands change files outside it](bugs/files/bug-links-in-results.md)
- [The summary listed flipped bits that the file did not have](bugs/files/bug-listed-flips-were-not-in-the-file.md)
- [Many `files` slowed each start of a container](bugs/files/bug-many-files-slowed-each-start.md)
- [`mlock` gave `EFAULT` where Linux gives `ENOMEM`](bugs/files/bug-mlock-gave-the-error-of-madvise.md)
- [A command whose folder was moved wrote into the next one at that path](bugs/files/bug-moved-folder-was-written-by-its-path.md)
- [Names led out of a received folder](bugs/files/bug-names-led-out-of-a-received-folder.md)
- [`resume --as-new-run` did not find the old run's large files](bugs/files/bug-new-run-lost-the-sent-files.md)
- [One disk filled while the cluster had room](bugs/files/bug-one-disk-filled-while-others-had-room.md)
- [One entry that could not be unpacked lost every guest's files](bugs/files/bug-one-entry-loses-all-files.md)
- [One file cost a whole fetch, and `collect` needed room for all files twice](bugs/files/bug-one-file-cost-a-whole-fetch.md)
- [A missing file was also called an internal error](bugs/files/bug-other-version-was-called-an-internal-error.md)
- [A padded zstd archive was refused](bugs/files/bug-padded-zstd-was-refused.md)
- [A folder that was listed in pages lost names](bugs/files/bug-paged-listings-skipped-names.md)
- [`MADV_POPULATE_*` succeeded in a full `/dev/shm`](bugs/files/bug-populating-hid-a-lack-of-room.md)
- [A power cut after the end took the final files' parity](bugs/files/bug-power-cut-took-the-final-files-parity.md)
- [/proc said that the disk was idle](bugs/files/bug-proc-said-the-disk-was-idle.md)
- [Progress went back after a power cut](bugs/files/bug-progress-went-back-after-a-power-cut.md)
- [A refused call had changed its file](bugs/files/bug-refused-calls-changed-files.md)
- [A refused command removed a folder that another was about to use](bugs/files/bug-refused-command-took-anothers-folder.md)
- [A run failed as `does not fit` while an old file was being removed](bugs/files/bug-removed-file-still-took-its-room.md)
- [A rename took a file out of a read-only mount](bugs/files/bug-rename-left-a-read-only-place.md)
- [A renamed folder lacked its files in the results](bugs/files/bug-renamed-folder-was-empty-in-results.md)
- [A file that replaced another came back empty](bugs/files/bug-replaced-file-came-back-empty.md)
- [A working folder that the guest replaced was lost](bugs/files/bug-replaced-working-folder-was-lost.md)
- [An `ioctl`, AIO and rings did not wait for cold pages](bugs/files/bug-requests-did-not-wait-for-cold-pages.md)
- [Syncs saved too much, and writes that must not wait did](bugs/files/bug-requests-that-linux-limits-were-carried-out.md)
- [Restored data was refused after `discard`](bugs/files/bug-restored-data-was-refused-after-discard.md)
- [The results lacked what was written to a second place](bugs/files/bug-results-lacked-a-second-place.md)
- [The results' own files were not synced, and a `collect` that was cut short barred the next](bugs/files/bug-results-not-synced.md)
- [`resume` trusted what a failed sync had left](bugs/files/bug-resume-trusted-a-failed-sync.md)
- [Rewritten code missed later writes to its file](bugs/files/bug-rewritten-code-missed-later-writes.md)
- [Rewritten files took seven times their size](bugs/files/bug-rewritten-files-took-seven-times-their-size.md)
- [After a rollback of the disks, a summary showed more than it called saved](bugs/files/bug-rolled-back-disks-lowered-the-saved-point.md)
- [A running program's file could be opened for writing](bugs/files/bug-running-program-could-be-written.md)
- [One scan evicted the pages that were in use](bugs/files/bug-scan-evicted-the-hot-pages.md)
- [The setup and the files sent apart were not kept as two sound copies](bugs/files/bug-scenario-files-had-one-copy.md)
- [A second link to a given file undid its synced changes](bugs/files/bug-second-link-undid-a-write.md)
- [Each seek counted its file's blocks](bugs/files/bug-seeks-counted-a-files-blocks.md)
- [Sent files of two lengths shared a mapped copy](bugs/files/bug-sent-files-of-two-lengths-shared-a-mapped-copy.md)
- [A layer with a sparse file or a long zstd window was refused](bugs/files/bug-sparse-file-refused.md)
- [Spliced bytes turned to zeros when their file was removed](bugs/files/bug-spliced-bytes-turned-to-zeros.md)
- [A saved state outlived a change to a file that its guests had read](bugs/files/bug-state-outlived-a-changed-file.md)
- [`stop` believed one old disk](bugs/files/bug-stop-believed-one-old-disk.md)
- [Stores through a mapping left the file's times alone](bugs/files/bug-stores-left-the-files-times-alone.md)
- [`sync_file_range` reported no failed write](bugs/files/bug-sync-file-range-hid-failures.md)
- [A guest's sync saved changes that it never wrote](bugs/files/bug-sync-saved-what-it-never-wrote.md)
- [A sync chased other threads' writes, and stores to a mapping took no time to sync](bugs/files/bug-sync-took-the-wrong-time.md)
- [An image's file with synced changes was missing from the results](bugs/files/bug-synced-file-was-missing-from-the-results.md)
- [Syncs that overlapped or failed lost what ext4 keeps](bugs/files/bug-syncs-forgot-what-they-had-not-saved.md)
- [A process guest's journal had no place on the disk](bugs/files/bug-the-journal-had-no-place-on-the-disk.md)
- [The new parts misjudged seven cases](bugs/files/bug-the-new-parts-misjudged-seven-cases.md)
- [A given file vanished, a populated mapping was no copy, and a failed bind lost data](bugs/files/bug-three-silent-differences.md)
- [Tidying emptied the saved files where link counts are always 1](bugs/files/bug-tidying-emptied-saved-files.md)
- [Torn sectors landed in blocks whose freeing was lost](bugs/files/bug-torn-sectors-landed-in-freed-blocks.md)
- [A read-only file that the disk lacked was skipped](bugs/files/bug-unwritten-read-only-file-was-skipped.md)
- [A volume began with the wrong files](bugs/files/bug-volume-began-wrongly.md)
- [A call that waited went on with another file](bugs/files/bug-waiting-calls-went-on-with-another-file.md)
- [A writable page of a file's code missed later writes to the file](bugs/files/bug-writable-code-missed-its-files-writes.md)
- [`disk.writeback` counted from changes that had been synced](bugs/files/bug-writeback-counted-from-synced-changes.md)
- [A change of `disk.writeback` passed over the writes before it](bugs/files/bug-writeback-event-ignored-earlier-writes.md)
- [`disk.writeback` saved some changes early](bugs/files/bug-writeback-saved-changes-early.md)
- [`disk.writeback` saved changes through a dead disk](bugs/files/bug-writeback-saved-through-a-dead-disk.md)
- [Writes never waited behind a sync](bugs/files/bug-writes-never-waited-for-a-sync.md)
- [Guests were told wrong facts about files](bugs/files/bug-wrong-facts-about-files.md)

## bugs/kernel

- [A guest vouched for each of its processes](bugs/kernel/bug-a-guest-vouched-for-its-processes.md)
- [A recovery moved the end of a run](bugs/kernel/bug-a-recovery-moved-the-end-of-a-run.md)
- [A relay held any backlog in memory](bugs/kernel/bug-a-relay-held-any-backlog.md)
- [A sleeping process stayed over its `memory`](bugs/kernel/bug-a-sleeping-process-stayed-over-its-memory.md)
- [A small guest's mapped files took more of its host than half its memory](bugs/kernel/bug-a-small-guest-took-64-mib-of-cache.md)
- [A stopped process held up others that shared its file](bugs/kernel/bug-a-stopped-writer-held-up-others.md)
- [The host's timer cleared a guest's ID flag](bugs/kernel/bug-a-tick-cleared-the-id-flag.md)
- [sendmmsg repeated bytes after a signal](bugs/kernel/bug-batch-repeats-bytes.md)
- [After a pause, a process made one more call before a signal that had come during it](bugs/kernel/bug-call-came-before-a-signal-in-a-pause.md)
- [After a pause, a process made one more call before the signal of its own timer](bugs/kernel/bug-call-came-before-a-timer-in-a-pause.md)
- [A checkpoint just after a fork could change the result](bugs/kernel/bug-checkpoint-finished-a-fork-early.md)
- [A child process was started without its descriptors](bugs/kernel/bug-child-started-without-its-descriptors.md)
- [A window that was closed for lack of memory stayed closed when there was memory again](bugs/kernel/bug-closed-window-outlasted-the-lack-of-memory.md)
- [The coarse clocks were exact, and so Ceph spun](bugs/kernel/bug-coarse-clocks-were-exact.md)
- [Code that patched its own block ran the old bytes](bugs/kernel/bug-code-ran-its-old-bytes.md)
- [A call on a cold mapping stayed slow after the disk had recovered](bugs/kernel/bug-cold-mapping-outlasted-a-slow-disk.md)
- [A `crash` with a `for` never brought back a daemon](bugs/kernel/bug-crashed-daemon-never-came-back.md)
- [Opening a file into a ring's slot dropped its locks](bugs/kernel/bug-direct-open-dropped-locks.md)
- [Ending many threads took quadratic time](bugs/kernel/bug-ending-many-threads-took-quadratic-time.md)
- [Every waiter paid for one wake-up](bugs/kernel/bug-every-waiter-pays-for-a-wake-up.md)
- [Exits after an event's signal were misread](bugs/kernel/bug-exits-after-signals-were-misread.md)
- [A write that failed had moved its position, or emptied its pipe](bugs/kernel/bug-failed-writes-moved-positions.md)
- [seccomp missed `restart_syscall`, the vsyscall page and `rdtsc`](bugs/kernel/bug-filters-missed-calls.md)
- [A seccomp filter saw clock calls that Linux keeps in the vDSO](bugs/kernel/bug-filters-saw-calls-that-linux-keeps-in-the-vdso.md)
- [A flag could set a default that no process took](bugs/kernel/bug-flag-set-an-unused-default.md)
- [Growing stacks, hints, locks on fault and `/proc/PID/mem` differed from Linux](bugs/kernel/bug-four-kinds-of-mapping-differed.md)
- [Freeing a file in memory, or dropping one from the cache, took no time](bugs/kernel/bug-freeing-pages-in-memory-was-free.md)
- [A deadlock among priority-inheritance locks hung, where Linux refuses it](bugs/kernel/bug-futex-deadlock-was-not-refused.md)
- [Waiters for a priority-inheritance lock hung when its holder ended](bugs/kernel/bug-futex-lock-died-with-its-holder.md)
- [A futex that was unmapped during a wait aborted the worker](bugs/kernel/bug-futex-unmapped-during-wait.md)
- [Waiters for a priority-inheritance condition were woken, not moved](bugs/kernel/bug-futex-waiters-were-woken-not-moved.md)
- [A hole made by `MADV_REMOVE` kept its room, and a `kill` undid it](bugs/kernel/bug-hole-through-a-mapping-kept-its-room.md)
- [Holes in `/dev/shm` and `/run` did not show, and some stores to them took no room](bugs/kernel/bug-holes-in-memory-did-not-show.md)
- [Moved and watched pages used up the host's mappings](bugs/kernel/bug-host-ran-out-of-mappings.md)
- [A kill's lost pages delayed the next start](bugs/kernel/bug-kill-delayed-the-next-start.md)
- [Going through memory paid for no bandwidth](bugs/kernel/bug-large-copies-were-cheaper-than-small-ones.md)
- [A large guest could not use its memory](bugs/kernel/bug-large-guests-could-not-use-their-memory.md)
- [A lock between processes limited nothing on several cores](bugs/kernel/bug-lock-between-processes-limited-nothing.md)
- [A guest could lock more of a file than its `memory`](bugs/kernel/bug-locked-files-exceeded-memory.md)
- [Locks on memory had no limit, and held nothing](bugs/kernel/bug-locks-held-nothing.md)
- [Work on much memory froze every other thread of its core](bugs/kernel/bug-long-kernel-work-freezes-a-core.md)
- [A loop of stubs or of returns was never stopped](bugs/kernel/bug-loops-with-no-stopping-point.md)
- [A ring's registered buffer in low memory gave EFAULT](bugs/kernel/bug-low-registered-buffers-gave-efault.md)
- [A reader with `SO_RCVLOWAT` crawled once its guest's TCP memory was used up](bugs/kernel/bug-low-water-mark-crawled-without-memory.md)
- [A restore lost what a mapping had stored past a file's end](bugs/kernel/bug-mapped-bytes-past-the-end-lost-at-restore.md)
- [A mapped file's pages were lost to a program once a neighbour had been code](bugs/kernel/bug-mapping-died-beside-code.md)
- [A mapping of a given file never showed later writes](bugs/kernel/bug-mapping-missed-later-writes.md)
- [A mapping of a cold file paid for all its pages at once, or never](bugs/kernel/bug-mapping-pays-for-the-wrong-pages.md)
- [Memory calls that cost the square of their size](bugs/kernel/bug-memory-calls-cost-the-square-of-their-size.md)
- [Code that `mremap` moved jumped astray](bugs/kernel/bug-moved-code-jumps-astray.md)
- [A guest lost its nested task flag at instants of real time](bugs/kernel/bug-nested-task-flag-was-lost.md)
- [Some network counters stayed at 0, and all outlived a boot](bugs/kernel/bug-network-counters-did-not-count.md)
- [nice starved threads on several cores](bugs/kernel/bug-nice-starves-on-several-cores.md)
- [A file that was once mapped stayed in the host's memory](bugs/kernel/bug-once-mapped-file-stayed-in-memory.md)
- [Open MPI 5 and OpenSSH 10's server did not work](bugs/kernel/bug-open-mpi-5-and-openssh-10-do-not-work.md)
- [`PR_SET_PDEATHSIG` ignored threads](bugs/kernel/bug-parent-death-signal-ignored-threads.md)
- [`pidfd_send_signal` sent a signal that Linux refuses](bugs/kernel/bug-pidfd-sent-a-refused-signal.md)
- [Full pipes and Unix sockets exhausted a guest's kernel and failed the run](bugs/kernel/bug-pipes-and-unix-sockets-exhaust-arena.md)
- [Populating a private mapping's own pages took room in `/dev/shm`](bugs/kernel/bug-populating-own-pages-takes-room.md)
- [PostgreSQL's scan seemed more than 1.7 times too quick](bugs/kernel/bug-postgresql-scan-is-too-quick.md)
- [Pages of a private mapping read as zeros after a restore](bugs/kernel/bug-private-pages-read-zeros-after-a-restore.md)
- [/proc/self/exe named another file after an upgrade](bugs/kernel/bug-proc-exe-is-only-a-path.md)
- [/proc said that nobody waited for a core or a disk](bugs/kernel/bug-proc-said-that-nobody-waited.md)
- [`/proc` gave a process the state of any of its threads](bugs/kernel/bug-process-state-was-any-threads.md)
- [A profiler's signals all went to the main thread](bugs/kernel/bug-profiler-sampled-the-main-thread.md)
- [A running program took the name of another of its links](bugs/kernel/bug-program-took-another-links-name.md)
- [A reset during a blocked write read as an orderly end](bugs/kernel/bug-reset-read-as-a-clean-end.md)
- [A restart killed an `exec` and excused its death](bugs/kernel/bug-restart-excused-an-audit.md)
- [A retired block led back to itself](bugs/kernel/bug-retired-block-led-to-itself.md)
- [A ring could not use another process's private buffer](bugs/kernel/bug-ring-could-not-reach-another-process.md)
- [Three requests of a ring answered unlike Linux's](bugs/kernel/bug-rings-followed-the-plain-calls-too-closely.md)
- [Rings took what Linux refuses](bugs/kernel/bug-rings-took-what-linux-refuses.md)
- [Shared memory did not count against a control group's limit](bugs/kernel/bug-shared-memory-escaped-the-groups-limit.md)
- [A signal cut a ring's `MSG_WAITALL` short](bugs/kernel/bug-signal-cut-a-rings-request.md)
- [Alarms that were slow to arrive overflowed the worker's signal stack](bugs/kernel/bug-slow-alarms-overflowed-the-signal-stack.md)
- [`mincore`, `madvise`, `mremap` and `fxsave` differed from Linux](bugs/kernel/bug-small-faults-of-memory-calls.md)
- [Small files exhausted memory instead of being refused](bugs/kernel/bug-small-files-exhaust-memory.md)
- [A small private mapping's hint was ignored](bugs/kernel/bug-small-hints-were-ignored.md)
- [`cpu.speed` did not divide the time of processes that share a core](bugs/kernel/bug-speed-missed-shared-cores.md)
- [A flood just under a core's limit stopped every thread](bugs/kernel/bug-steady-flood-stops-threads.md)
- [A stop did not interrupt calls](bugs/kernel/bug-stop-did-not-interrupt-calls.md)
- [A stopped orphan was never hung up](bugs/kernel/bug-stopped-orphan-was-never-hung-up.md)
- [A stopped process took wake-ups that were meant for others](bugs/kernel/bug-stopped-process-takes-wake-ups.md)
- [Stores through a mapping took no room in memory, and outran the disk](bugs/kernel/bug-stores-took-no-room-and-outran-the-disk.md)
- [A `rep` string paid only for its length](bugs/kernel/bug-strings-paid-for-no-bandwidth.md)
- [A signal that was survived excused a later death](bugs/kernel/bug-survived-signal-excused-a-death.md)
- [TCP's timers ignored `clock.drift`](bugs/kernel/bug-tcp-timers-ignored-drift.md)
- [The smallest signal stack was too small](bugs/kernel/bug-the-smallest-signal-stack-was-too-small.md)
- [A peek that timed out hid its bytes](bugs/kernel/bug-timed-out-peek-hid-its-bytes.md)
- [A deleted timer's signal killed the program after an exec](bugs/kernel/bug-timer-signal-outlives-exec.md)
- [Two processes' output was spliced into numbers that nobody printed](bugs/kernel/bug-two-processes-spliced-a-metric.md)
- [Four unusual instructions differed in process guests](bugs/kernel/bug-unusual-branches-differed.md)
- [Some waits for a store to reach memory were free](bugs/kernel/bug-waits-for-memory-were-free.md)
- [A woken thread waited beside idle cores](bugs/kernel/bug-woken-thread-waits-beside-idle-cores.md)
- [Faults on forked and shared pages were free](bugs/kernel/bug-work-on-many-pages-is-free.md)

## bugs/machine

- [A wild `bts` on a global changed another guest](bugs/machine/bug-a-bit-offset-passed-the-fence.md)
- [A collector missed the pointers in AVX-512's registers](bugs/machine/bug-a-collector-missed-wide-registers.md)
- [Whether a masked wild load faulted depended on placement](bugs/machine/bug-a-masked-wild-load-depended-on-placement.md)
- [With `cpu: measured` and `last_printed`, a crash failed the run](bugs/machine/bug-a-pick-was-called-a-different-repeat.md)
- [A test used an instruction that Intel's CPUs lack](bugs/machine/bug-a-test-used-an-instruction-that-intel-lacks.md)
- [An empty optional carried another guest's address](bugs/machine/bug-an-empty-optional-carried-another-guests-address.md)
- [AVX-512's registers were lost or ignored](bugs/machine/bug-avx512-state-was-lost.md)
- [Cache misses were free at first, and a few scattered lines were priced as memory](bugs/machine/bug-cache-model-misprices-new-and-scattered-data.md)
- [A loop whose data grew again was charged late](bugs/machine/bug-data-that-grows-again-is-charged-late.md)
- [A wild store through a segment's base passed the fence](bugs/machine/bug-fence-missed-segment-stores.md)
- [The fence trapped each store of an ordinary loop](bugs/machine/bug-fence-trapped-good-stores.md)
- [Fences and flushes were nearly free](bugs/machine/bug-fences-and-flushes-were-nearly-free.md)
- [A lock limited nothing under `cpu: measured`](bugs/machine/bug-lock-limited-nothing-when-measured.md)
- [A loop of `fnsave` is called stuck](bugs/machine/bug-loop-of-fnsave-is-called-stuck.md)
- [A loop of `fnstenv` was not seen to spin](bugs/machine/bug-loop-of-fnstenv-was-not-seen-to-spin.md)
- [A loop of `iretq` was never stopped](bugs/machine/bug-loop-of-iretq-was-never-stopped.md)
- [Under `cpu: measured`, instructions that `cpuid` announced raised `SIGILL` by chance](bugs/machine/bug-measured-announced-what-it-then-refused.md)
- [`cpu: measured` charged twice for a first touch](bugs/machine/bug-measured-charged-first-touches-twice.md)
- [`cpu: measured` charged for the simulator's own traps](bugs/machine/bug-measured-charged-for-traps.md)
- [Under `cpu: measured`, a wild store changed another guest](bugs/machine/bug-measured-stores-changed-other-guests.md)
- [Under `cpu: measured`, `wrgsbase` and `wrfsbase` did not last](bugs/machine/bug-measured-thread-lost-its-bases.md)
- [Misses in a short loop with a call were never charged](bugs/machine/bug-misses-beside-a-call-were-free.md)
- [An instruction of over 15 bytes raised `SIGILL` under `cpu: modelled`](bugs/machine/bug-overlong-instruction-raises-sigill.md)
- [The tests' search for stray pointers raised false alarms](bugs/machine/bug-pointer-scan-false-alarm.md)
- [A thread paid for other work's cache misses](bugs/machine/bug-prices-did-not-add-up.md)
- [An off-CPU profile lacked most of the run queue's time](bugs/machine/bug-profile-lacked-wake-ups.md)
- [`profile` counted a function as its caller](bugs/machine/bug-profile-missed-callbacks.md)
- [A ring's registered buffers were kept by address](bugs/machine/bug-registered-buffers-were-not-pinned.md)
- [A profiler's samples after a clock read fell on the same few instructions](bugs/machine/bug-samples-fell-on-whole-nanoseconds.md)
- [Short spells of misses were charged in part or not at all](bugs/machine/bug-short-spells-of-misses-were-free.md)
- [A spinning thread was charged late or never](bugs/machine/bug-spinning-thread-charged-late.md)
- [A stepped branch did not wait for a cold mapped page](bugs/machine/bug-stepped-branch-skipped-its-wait.md)
- [Translated code changed a program's flags, and the word that `ret N` pops](bugs/machine/bug-translated-code-changed-flags.md)
- [A program can tell that it was translated](bugs/machine/bug-translation-shows.md)
- [Wild loads, scatters and rare stores passed the fence](bugs/machine/bug-wild-loads-and-rare-stores-passed-the-fence.md)
- [A wild store changed another guest in silence](bugs/machine/bug-wild-stores-changed-other-guests.md)
- [Lazy binding zeroed AVX-512 registers, and crashed on RHEL 10's C library](bugs/machine/bug-xrstor-and-the-loader-disagreed.md)

## bugs/memory

- [A restored fork got its parent's page](bugs/memory/bug-a-restored-fork-got-its-parents-page.md)
- [Shared memory did not count against `memory`](bugs/memory/bug-shared-memory-was-not-counted.md)
- [The OOM killer did not wait for a victim in a sync](bugs/memory/bug-the-oom-killer-did-not-wait-for-a-sync.md)
- [The OOM killer took every process for one deleted file](bugs/memory/bug-the-oom-killer-took-every-process.md)

## bugs/network

- [A connection kept a narrow path's segment size for ever](bugs/network/bug-a-connection-kept-a-narrow-paths-size.md)
- [A `when` on a link made a run on five hosts up to 300 times slower](bugs/network/bug-a-cued-link-took-the-lookahead.md)
- [A link's line in the summary hid its fault](bugs/network/bug-a-links-line-hid-its-fault.md)
- [A small window got too many acknowledgements](bugs/network/bug-a-small-window-got-too-many-acknowledgements.md)
- [A small window was too quick with jumbo frames](bugs/network/bug-a-small-window-ignored-jumbo-frames.md)
- [Background traffic on a link that an event had changed differed after a restore](bugs/network/bug-background-after-a-restore.md)
- [Background traffic queued again after a faster link, and outran its links](bugs/network/bug-background-queued-again-after-a-fast-link.md)
- [Background traffic queued again after joined or parallel links, and after an event](bugs/network/bug-background-queued-again-after-joins-and-events.md)
- [Background traffic queued again at each hop](bugs/network/bug-background-queued-again-at-each-hop.md)
- [Background traffic gave wrong queues and losses](bugs/network/bug-background-queues-and-losses.md)
- [Background traffic was not divided evenly among its paths](bugs/network/bug-background-was-divided-by-router.md)
- [`recvmmsg` made a reset stream look cleanly ended](bugs/network/bug-batch-swallowed-an-error.md)
- [A briefly held lock limited other cores only in part](bugs/network/bug-brief-lock-limited-little.md)
- [With standard output closed, progress went into a TLS connection](bugs/network/bug-closed-standard-streams.md)
- [The peer of a collected Unix socket was reset](bugs/network/bug-collected-socket-reset-its-peer.md)
- [A corked TCP sender crawled once its guest's buffers were used up](bugs/network/bug-corked-sender-crawled-without-memory.md)
- [A lock whose waiters count their rounds limited little](bugs/network/bug-counting-waiters-were-not-seen.md)
- [A blocked Unix datagram sender missed its wake-up](bugs/network/bug-datagram-sender-not-woken.md)
- [Descriptors in flight outlived a kill](bugs/network/bug-descriptors-in-flight-never-close.md)
- [`diff` and the digest called two runs the same, although one had lost packets](bugs/network/bug-diff-missed-packets-that-a-guest-never-got.md)
- [Packets were shown as dropped after the run had ended](bugs/network/bug-drops-after-the-end-were-shown.md)
- [Emptying old scratch files followed a link](bugs/network/bug-emptying-scratch-followed-a-link.md)
- [A guest received datagrams that nobody had sent](bugs/network/bug-fragments-of-two-datagrams-were-joined.md)
- [`hops` replayed a guest's packets in the wrong order](bugs/network/bug-hops-in-the-wrong-order.md)
- [`hops` was wrong for runs of earlier releases](bugs/network/bug-hops-of-earlier-releases.md)
- [Idle connections without the key shut out those with it](bugs/network/bug-idle-connections-shut-out-the-key.md)
- [Jitter brought packets faster than their link](bugs/network/bug-jitter-bunched-packets.md)
- [A guest that had lost power went on sending](bugs/network/bug-killed-guest-kept-sending.md)
- [After a restore, packets for a worker's own guests were handled late](bugs/network/bug-late-packets-after-a-restore.md)
- [A link that a cue had cut went on carrying](bugs/network/bug-link-cut-by-a-cue-went-on-carrying.md)
- [A link's rows depended on events that never happened](bugs/network/bug-link-rows-depended-on-holding.md)
- [Whether a link had a row could depend on the plan, if an event made it faster](bugs/network/bug-link-rows-depended-on-the-plan.md)
- [Links' samples were up to a path's latency late](bugs/network/bug-link-samples-were-dated-wrongly.md)
- [The links' figures missed a bottleneck at a guest](bugs/network/bug-links-miss-the-bottleneck.md)
- [`mlock` and `madvise` succeeded where Linux refuses](bugs/network/bug-locking-refuses-too-little.md)
- [Stores to a mapping were never written in the background](bugs/network/bug-mapped-stores-never-written-in-the-background.md)
- [A message missed the receiver that waited for it](bugs/network/bug-messages-missed-waiting-receivers.md)
- [A mount replaced a link that Docker follows](bugs/network/bug-mount-replaced-a-link.md)
- [The packets of a paused guest got their fate too early](bugs/network/bug-packets-of-a-paused-guest.md)
- [A link's use in a run's last interval is too low](bugs/network/bug-peak-use-of-a-last-interval.md)
- [A program behind a link was run as changed, if it changed before its first start](bugs/network/bug-program-behind-a-link-run-as-changed.md)
- [A change of a queue acted before its time](bugs/network/bug-queue-change-acted-early.md)
- [A queued connection took its listener's later options](bugs/network/bug-queued-connection-took-later-options.md)
- [Queued packets crossed a partition](bugs/network/bug-queued-packets-crossed-a-partition.md)
- [A quiet UDP socket was refused beside a TCP upload](bugs/network/bug-quiet-socket-refused-beside-bulk.md)
- [Some paths were 20% slower than Linux's, and an incast only seemed to be off](bugs/network/bug-receive-buffers-grew-unlike-linuxs.md)
- [Stalled connections timed out once a guest's TCP buffers held 3 GiB](bugs/network/bug-refused-data-ended-stalled-connections.md)
- [`tcp.retransmits` left out the answer to a repeated SYN](bugs/network/bug-repeated-syn-ack-was-not-counted.md)
- [Routers did not lower a packet's TTL](bugs/network/bug-routers-did-not-lower-a-ttl.md)
- [Routers made a damaged IP header look sound](bugs/network/bug-routers-healed-damaged-headers.md)
- [Routers used a dead link after they had reconverged](bugs/network/bug-routes-used-a-dead-link.md)
- [`sendfile` and `splice` copied at once](bugs/network/bug-sendfile-copied-at-once.md)
- [`sendfile` gave a socket a copy](bugs/network/bug-sendfile-gave-a-socket-a-copy.md)
- [A short transfer through a shallow queue was 15% quicker or 17% slower than Linux's](bugs/network/bug-short-transfers-through-shallow-queues.md)
- [Single transfers through a shallow queue were up to 24% from Linux's](bugs/network/bug-single-transfers-differed-from-linux.md)
- [A slow packet between workers stopped the skipping of time](bugs/network/bug-slow-packets-stop-the-skipping-of-time.md)
- [TCP into a small receive buffer was too quick](bugs/network/bug-small-receive-buffers-were-too-quick.md)
- [Some socket options were accepted and ignored](bugs/network/bug-socket-options-are-ignored.md)
- [Splicing into a packet pipe lost bytes](bugs/network/bug-splice-made-packets.md)
- [Stalled connections exhausted a guest's kernel and aborted its worker](bugs/network/bug-stalled-connections-exhaust-arena.md)
- [A stand-in's skip overtook a packet between two other hosts](bugs/network/bug-stand-ins-skip-overtook-a-packet.md)
- [A saved state refused a later cut under background traffic](bugs/network/bug-state-refused-a-cut-under-background.md)
- [TCP was slower than Linux's on short paths with loss, and under reordering](bugs/network/bug-tcp-slow-on-short-or-reordering-paths.md)
- [TCP was kinder than Linux to a full listener and a dead port, and deaf to a narrow path](bugs/network/bug-tcp-was-kinder-than-linux.md)
- [The cluster's key reached guests through variables, and in encoded forms](bugs/network/bug-the-key-reached-guests-by-other-routes.md)
- [A TTL of 64 or more never ran out](bugs/network/bug-the-usual-ttl-never-ran-out.md)
- [A link that was turned before its program's first start ran the new program](bugs/network/bug-turned-link-runs-another-program.md)
- [An uplink's figures counted drops that the trace gave to a partition](bugs/network/bug-uplink-counted-a-partitions-drops.md)
- [A host that got only small packets held the run again and again](bugs/network/bug-wrong-mtu-held-the-run.md)

## bugs/records

- [A broken line lingered in a hash](bugs/records/bug-a-broken-line-lingered-in-a-hash.md)
- [A command outlived a crash, and was listed when it had not run](bugs/records/bug-a-command-outlived-a-crash-in-a-pause.md)
- [A damaged tape wrote off an archive](bugs/records/bug-a-damaged-tape-wrote-off-an-archive.md)
- [A link's use in the last interval was too low, and its `ecn` was not kept](bugs/records/bug-a-links-last-interval-and-its-ecn.md)
- [A name moved while another kill still held its guest](bugs/records/bug-a-name-moved-while-another-kill-held-its-guest.md)
- [A new run from time 0 forgot the logs that were left](bugs/records/bug-a-new-run-from-time-0-forgot-the-logs.md)
- [A sliver of an interval showed a link as full](bugs/records/bug-a-sliver-of-an-interval-filled-a-link.md)
- [With `cpu: measured`, a slow results disk dropped records](bugs/records/bug-a-slow-results-disk-dropped-records.md)
- [A study's plot joined seeds with a line](bugs/records/bug-a-studys-plot-joined-seeds.md)
- [The summary had the noise of a sum, and a check that of a mean](bugs/records/bug-a-summary-had-the-noise-of-a-sum.md)
- [AIO ignored `RWF_APPEND`, so records overwrote each other](bugs/records/bug-aio-ignored-rwf-append.md)
- [An addition was reported before the folder knew of it](bugs/records/bug-an-addition-was-reported-before-the-folder-knew.md)
- [A guest's crash left the run `running` for ever](bugs/records/bug-backtrace-meets-a-closed-folder.md)
- [A change of `bandwidth` overwrote `upload`](bugs/records/bug-bandwidth-overwrote-upload.md)
- [`recvmmsg` lost the bytes of a message that was not whole](bugs/records/bug-batch-dropped-a-partial-message.md)
- [A write that was reported as cancelled had landed](bugs/records/bug-cancelled-write-had-landed.md)
- [The carry flag in a fault's frame depended on the neighbours](bugs/records/bug-carry-flag-depended-on-neighbours.md)
- [Damage late in a tape hid the start of a log](bugs/records/bug-damage-hid-the-start-of-a-log.md)
- [Decisions read the text of errors](bugs/records/bug-decisions-read-the-text-of-errors.md)
- [The digest had fates as they were first recorded, not as they ended](bugs/records/bug-digest-missed-final-fates.md)
- [A run was `ended` before its results were whole](bugs/records/bug-ended-before-the-results-were-whole.md)
- [A plain partition was reported as disks rolled back](bugs/records/bug-false-two-histories.md)
- [Files that a guest was given counted as its report](bugs/records/bug-given-files-counted-as-a-report.md)
- [`help` and `--version` gave status 0 when they could not print](bugs/records/bug-help-ignored-a-failed-write.md)
- [The cluster's key reached the results](bugs/records/bug-key-reached-results.md)
- [`logs` passed guests' escape codes to a terminal](bugs/records/bug-logs-command-the-terminal.md)
- [A lost manifest hid all saved logs, and `resume` then deleted them](bugs/records/bug-logs-lost-with-the-manifest.md)
- [A flipped bit in an earlier release's manifest gave part of the run](bugs/records/bug-manifest-without-a-checksum.md)
- [`trace` of a result from 0.2.0 called packets lost that the guest had answered](bugs/records/bug-old-trace-got-false-drops.md)
- [One old disk erased saved records](bugs/records/bug-one-old-disk-erased-saved-records.md)
- [A fault at the end changed a run's status](bugs/records/bug-overlapping-faults-changed-the-status.md)
- [A partition with an empty side was misreported both ways](bugs/records/bug-partition-with-an-empty-side.md)
- [Records were called saved after a copy of their log had rotted](bugs/records/bug-records-are-saved-onto-a-rotten-log.md)
- [`report` hung when it could not write](bugs/records/bug-report-hung-when-it-could-not-write.md)
- [`report` succeeded on damaged records](bugs/records/bug-report-passed-damaged-records.md)
- [The report's peak wait ignored a change of bandwidth](bugs/records/bug-report-wait-ignored-events.md)
- [Five resource limits were not enforced, and no status told of a core](bugs/records/bug-resource-limits-were-not-enforced.md)
- [Results were open to every user of the machine](bugs/records/bug-results-were-open-to-other-users.md)
- [`resume` gave status 0 for a folder that fails its audit](bugs/records/bug-resume-passed-a-folder-that-fails-its-audit.md)
- [`tcp.retransmits` was a few more than the trace's retransmissions](bugs/records/bug-retransmits-and-the-trace-disagreed.md)
- [A file that the scenario sent counted as a client's report](bugs/records/bug-sent-file-counted-as-a-report.md)
- [Guests' files got other names in the results, by placement](bugs/records/bug-short-names-clashed-between-guests.md)
- [Six small faults of the commands](bugs/records/bug-small-faults-of-the-commands.md)
- [`--strace` made a guest wait for pages that only the trace had read](bugs/records/bug-strace-waited-for-cold-pages.md)
- [A run of 150 ms was said to go on from 21.2 s](bugs/records/bug-times-past-the-end-were-reported.md)
- [A killed audit and a paused client counted as having run](bugs/records/bug-two-silent-processes-counted-as-having-run.md)
- [An assertion's report without its newline was dropped](bugs/records/bug-unfinished-report-was-dropped.md)
- [An upgrade that never booted was not missed](bugs/records/bug-upgrade-that-never-booted-was-not-missed.md)
- [`verify` failed a run whose second copy was made after its end](bugs/records/bug-verify-failed-a-late-second-copy.md)
- [`verify` failed sound runs that had not ended](bugs/records/bug-verify-fails-unfinished-runs.md)
- [`verify` passed a summary that its records belie](bugs/records/bug-verify-passed-a-changed-summary.md)
- [`verify` passed a summary that claimed too many records or copies](bugs/records/bug-verify-passed-claims-of-records-and-copies.md)
- [`verify` passed a folder whose saved records had been written off](bugs/records/bug-verify-passed-records-that-were-written-off.md)
- [Views of a run misled, though its records were right](bugs/records/bug-views-of-a-run-misled.md)
- [The way to the results was misread, and not all of it was synced](bugs/records/bug-way-to-the-results.md)
- [An event with `when`, and the same with `at`, gave two digests](bugs/records/bug-when-and-at-gave-two-digests.md)
- [The ZooKeeper example seldom ended with another digest](bugs/records/bug-zookeeper-seldom-has-another-digest.md)

## bugs/scenario

- [A key deep in an archive on a host reached the guests](bugs/scenario/bug-a-key-deep-in-a-hosts-archive-passed.md)
- [A key deep in an image's archive reached the guests](bugs/scenario/bug-a-key-deep-in-an-images-archive-passed.md)
- [A later crash rewrote an earlier start](bugs/scenario/bug-a-later-crash-rewrote-a-start.md)
- [A later fault rewrote an earlier start, where either had a `when`](bugs/scenario/bug-a-later-fault-rewrote-a-start-with-a-when.md)
- [A later pick seemed to change a state's past](bugs/scenario/bug-a-later-pick-changed-a-states-past.md)
- [A name moved to an address that its guest did not have](bugs/scenario/bug-a-name-moved-without-its-guest.md)
- [A service whose program could not start passed, if a copy was on its PATH](bugs/scenario/bug-a-program-that-could-not-start-passed.md)
- [A Shadow host's processes with one `start_time` raced](bugs/scenario/bug-a-shadow-hosts-processes-raced.md)
- [A socket in a sent folder refused the scenario](bugs/scenario/bug-a-socket-refused-its-whole-folder.md)
- [A tar of a root file system was refused](bugs/scenario/bug-a-tar-of-a-root-file-system-was-refused.md)
- [A volume's files stayed linked to the image's](bugs/scenario/bug-a-volume-stayed-linked-to-its-image.md)
- [A name reached the wrong service, or none](bugs/scenario/bug-alias-reached-wrong-service.md)
- [A user with an empty part was refused](bugs/scenario/bug-an-empty-part-of-a-user-was-refused.md)
- [An event whose pick found nobody still did the rest](bugs/scenario/bug-an-empty-pick-left-the-rest-of-its-event.md)
- [An image lost its /etc if that was a link](bugs/scenario/bug-an-images-linked-etc-was-hidden.md)
- [An unfinished run showed parts of rows, no events, or too late an end](bugs/scenario/bug-an-unfinished-run-showed-parts-of-rows.md)
- [Env files gave other values than in Compose](bugs/scenario/bug-compose-env-files-differed.md)
- [The events of a Compose file lost their dollar signs](bugs/scenario/bug-compose-events-lost-their-dollars.md)
- [Compose's limits on a disk, and its `umask`, were ignored with a warning](bugs/scenario/bug-compose-ignored-a-disks-limits.md)
- [Five Compose keys differed from Docker in silence](bugs/scenario/bug-compose-keys-misread.md)
- [Compose's networks, limits and open input did nothing](bugs/scenario/bug-compose-keys-that-bound-a-service-did-nothing.md)
- [Large unquoted numbers differed from Compose's](bugs/scenario/bug-compose-respelled-other-numbers.md)
- [Damaged tars of a root file system ran](bugs/scenario/bug-damaged-tars-ran.md)
- [`network_mode: bridge` joined the project's network](bugs/scenario/bug-dockers-bridge-was-the-default-network.md)
- [Each image of a project unpacked every archive](bugs/scenario/bug-each-image-unpacked-every-archive.md)
- [An event that found nothing to act on vanished, or was listed as done](bugs/scenario/bug-event-that-found-nothing-vanished.md)
- [A throttled link and a slowed CPU outlasted their events](bugs/scenario/bug-events-outlasted-their-ends.md)
- [A fabric's directed edges had the wrong times](bugs/scenario/bug-fabrics-edges-had-one-direction.md)
- [A fault past `duration` was not counted as missed](bugs/scenario/bug-fault-past-duration-was-not-missed.md)
- [`fault_seed` did not move the jitter that an event sets](bugs/scenario/bug-fault-seed-moved-no-delay.md)
- [A GML graph with node ids of 2^31 or more was refused](bugs/scenario/bug-gml-ids-had-32-bits.md)
- [Data called `id` renamed a GraphML node](bugs/scenario/bug-graphml-data-renamed-nodes.md)
- [A health check ran in the image's shell, unlike in Docker](bugs/scenario/bug-health-check-ignored-the-images-shell.md)
- [An image with another name ran](bugs/scenario/bug-image-of-another-name-ran.md)
- [Images, and records before a bookmark, were trusted before they were read](bugs/scenario/bug-images-and-old-records-were-trusted-unread.md)
- [A scenario could not have more images than descriptors](bugs/scenario/bug-images-used-up-the-descriptors.md)
- [A command that went on in an indented line was refused](bugs/scenario/bug-indented-line-was-refused.md)
- [Ordinary input was refused, or read as something else](bugs/scenario/bug-input-was-misread.md)
- [A resumed guest answered its kept packets before the instant's other events](bugs/scenario/bug-kept-packets-beat-an-instants-events.md)
- [`run` removed a run that had completed](bugs/scenario/bug-late-input-error-removed-a-run.md)
- [Layers did not add up as the OCI specification says](bugs/scenario/bug-layers-unpacked-wrongly.md)
- [One service vouched for another](bugs/scenario/bug-one-service-vouched-for-another.md)
- [A dependency with `required: false` held up its service](bugs/scenario/bug-optional-dependency-blocked-start.md)
- [A container's restart kept too much, or failed](bugs/scenario/bug-restart-kept-or-broke-too-much.md)
- [Root escaped Compose's `ulimits`](bugs/scenario/bug-root-escaped-composes-ulimits.md)
- [Scenarios and flags were silently misread](bugs/scenario/bug-scenarios-silently-misread.md)
- [A second command became arguments of the first](bugs/scenario/bug-second-command-became-arguments.md)
- [A service kept its tmpfs over a restart, and its children after its end](bugs/scenario/bug-service-outlived-its-container.md)
- [A comment in Shadow's `args` reached the program](bugs/scenario/bug-shadow-comment-became-arguments.md)
- [A one-way edge of a Shadow graph was used backwards](bugs/scenario/bug-shadow-edge-used-backwards.md)
- [Hosts on one node of a Shadow graph got another edge's latency and loss](bugs/scenario/bug-shadow-hosts-left-their-self-loop.md)
- [A Shadow program with a name of 244 bytes failed its run at the end](bugs/scenario/bug-shadow-output-name-too-long.md)
- [Of two equally short paths in a Shadow graph, half of the flows took the lossy one](bugs/scenario/bug-shadow-ties-ignored-loss.md)
- [Shadow's `exited` was met by a death from a signal](bugs/scenario/bug-shadow-took-a-signal-for-an-exit.md)
- [Shadow's layout lacked a large output](bugs/scenario/bug-shadows-layout-lacked-large-output.md)
- [Events of one instant were listed out of order, and drawn clock steps were refused](bugs/scenario/bug-small-faults-of-listed-and-drawn-events.md)
- [An SBOM or a second build made a sound layout ambiguous](bugs/scenario/bug-sound-oci-index-refused.md)
- [A rebuilt image ran as its old build](bugs/scenario/bug-stale-image-ran.md)
- [Test commands had not met their neighbours](bugs/scenario/bug-test-commands-had-not-met-their-neighbours.md)
- [The image's program ran in place of the one that a copy had brought](bugs/scenario/bug-the-images-program-ran-in-place-of-a-copys.md)
- [A tiny bandwidth held a link long after its event](bugs/scenario/bug-tiny-bandwidth-outlasted-its-event.md)
- [A shared warm-up could hold another run's link event](bugs/scenario/bug-warm-up-holds-another-runs-event.md)

## bugs/study

- [A checker changed in a hidden folder](bugs/study/bug-a-checker-changed-in-a-hidden-folder.md)
- [A moved study called another study's hosts](bugs/study/bug-a-moved-study-called-anothers-hosts.md)
- [A received folder put its state anywhere](bugs/study/bug-a-received-folder-put-its-state-anywhere.md)
- [A checker that was mended by removing a file counted as unchanged](bugs/study/bug-a-removed-file-was-no-change.md)
- [A study kept runs whose sync had failed, and removed sound ones](bugs/study/bug-a-study-kept-runs-whose-sync-failed.md)
- [A study of a Compose file mixed two builds of an image](bugs/study/bug-a-study-mixed-two-builds-of-an-image.md)
- [A study needed the folder that it was begun in](bugs/study/bug-a-study-needed-its-first-folder.md)
- [A study passed with a rebuilt image](bugs/study/bug-a-study-passed-with-a-rebuilt-image.md)
- [A study that was moved with its scenario was refused](bugs/study/bug-a-study-that-moved-with-its-scenario-was-refused.md)
- [A study took a crafted twin for its input](bugs/study/bug-a-study-took-a-twin-for-its-input.md)
- [A study's logs showed guests' output to every user](bugs/study/bug-a-studys-logs-were-public.md)
- [A study's replaced runs kept their agents from exiting with 0](bugs/study/bug-a-studys-replaced-runs-held-their-hosts.md)
- [A study's run was called completed before it was synced](bugs/study/bug-a-studys-run-completed-before-its-sync.md)
- [A study's runs looked for their key by way of its first folder](bugs/study/bug-a-studys-runs-looked-for-their-key-in-its-first-folder.md)
- [A warm-up stayed for good on a host that was away](bugs/study/bug-a-warm-up-stayed-on-an-absent-host.md)
- [A warm-up stayed on the hosts for good](bugs/study/bug-a-warm-up-stayed-on-the-hosts.md)
- [Added runs dropped the columns of earlier ones](bugs/study/bug-added-runs-dropped-columns.md)
- [Added runs spoke for the whole study](bugs/study/bug-added-runs-spoke-for-a-study.md)
- [An addition to a study changed the hosts of its waiting runs](bugs/study/bug-addition-changed-the-hosts-of-waiting-runs.md)
- [Another shell's checker spoiled a study](bugs/study/bug-another-shells-checker-spoiled-a-study.md)
- [Anyone could read the names of the watched files](bugs/study/bug-anyone-could-read-the-names-of-watched-files.md)
- [A checker on PATH was no input of its study](bugs/study/bug-checker-on-the-path-was-no-input.md)
- [`discard` of a study took other runs](bugs/study/bug-discard-of-a-study-took-other-runs.md)
- [Transfers that began on the same nanosecond still lost other segments than Linux's](bugs/study/bug-equal-starts-still-lost-other-segments.md)
- [The example of a cut-off etcd leader, and its test, assumed one round of election](bugs/study/bug-etcd-test-assumes-one-round.md)
- [Failed runs did not come first in a study without checks](bugs/study/bug-failed-runs-were-not-first.md)
- [The comparison with Linux failed on an incast, and the idle round trip's test was loose](bugs/study/bug-incast-compared-at-unequal-computing-time.md)
- [Ctrl-C made a study's starting run count as failed](bugs/study/bug-interrupt-failed-a-starting-run.md)
- [junit.xml passed a study whose verdicts no longer held](bugs/study/bug-junit-passed-a-study-in-doubt.md)
- [A key inside a varied key could not vary](bugs/study/bug-key-inside-a-varied-key-was-refused.md)
- [A long line was several for a metric, a wildcard dropped groups, and a study held on to old paths](bugs/study/bug-long-lines-wildcards-and-moved-studies.md)
- [A moved study's unfinished run lost its checker](bugs/study/bug-moved-study-lost-its-checker.md)
- [`null` reached guests as text, and blank values became `null`](bugs/study/bug-null-was-read-as-text.md)
- [One lost run kept the others from their copies](bugs/study/bug-one-lost-run-kept-the-others-from-their-copies.md)
- [A failure with pinned guests could not be repeated or shrunk](bugs/study/bug-pinned-guests-could-not-be-shrunk.md)
- [`${PWD}` tied a study to one folder](bugs/study/bug-pwd-tied-a-study-to-one-folder.md)
- [A refused command changed a study](bugs/study/bug-refused-command-changed-a-study.md)
- [A refused study left an empty folder](bugs/study/bug-refused-study-left-a-folder.md)
- [A study's `resume` left a completed run with one copy](bugs/study/bug-resume-left-a-completed-runs-copies-missing.md)
- [A finished study passed with another value of a variable](bugs/study/bug-resume-passed-with-another-variable.md)
- [A second judging ran all checkers at once](bugs/study/bug-second-judging-ran-all-checkers-at-once.md)
- [A Shadow study that named its own folder stopped](bugs/study/bug-shadow-study-sends-its-own-folder.md)
- [`shrink` dropped the audit if the fault was an `exec` too](bugs/study/bug-shrink-dropped-an-audit-beside-an-exec.md)
- [`shrink` removed the audit, and said that no fault mattered](bugs/study/bug-shrink-removed-the-audit.md)
- [Four small faults of studies, `diff` and `run`](bugs/study/bug-small-faults-of-studies-and-diff.md)
- [Small incasts ran 1.6 times as fast as Linux's](bugs/study/bug-small-incasts-ran-too-fast.md)
- [A state was lent to hosts that could not reach it](bugs/study/bug-state-was-lent-to-hosts-out-of-reach.md)
- [A `stop` excused any death of a server](bugs/study/bug-stop-excused-a-crash.md)
- [Studies and `collect` decided by the text of a failure](bugs/study/bug-studies-read-a-failures-text.md)
- [A study gave runs one copy, or stopped, when hosts came and went](bugs/study/bug-study-and-its-hosts.md)
- [A study deleted a run that had lost its summary, and replaced the user's own files](bugs/study/bug-study-deletes-files.md)
- [A study passed without the assertions that it needed](bugs/study/bug-study-excused-missing-assertions.md)
- [A study hid its runs' warnings](bugs/study/bug-study-hid-its-runs-warnings.md)
- [A study missed a file that its checker gained, and stopped for its log](bugs/study/bug-study-missed-an-added-rule.md)
- [A study kept the verdicts of a checker that had been corrected](bugs/study/bug-study-mixed-two-checkers.md)
- [One study's table mixed experiments](bugs/study/bug-study-mixes-experiments.md)
- [A study's runs could read different versions of a host's file](bugs/study/bug-study-mixes-host-files.md)
- [A study's runs could start different programs of one name](bugs/study/bug-study-name-means-another-program.md)
- [One study's runs could be on hosts that give different results](bugs/study/bug-study-on-hosts-of-two-kinds.md)
- [A study's run committed another version of a host's file](bugs/study/bug-study-run-committed-another-version.md)
- [After a drain, a study's run died of one crash](bugs/study/bug-study-run-died-after-a-drain.md)
- [A study's table took runs with other inputs, if those had new paths](bugs/study/bug-study-took-inputs-at-new-paths.md)
- [A study's table showed the noise of a mean](bugs/study/bug-table-showed-the-noise-of-a-mean.md)
- [Three small errors in `logs` and studies](bugs/study/bug-three-small-errors-in-logs-and-studies.md)
- [`--vary` changed or ignored its values](bugs/study/bug-vary-changed-its-values.md)
- [A warm-up kept the room that its runs' files needed](bugs/study/bug-warm-up-keeps-the-room-of-files.md)

## bugs/tests

- [A starved host was lost before the killed one](bugs/tests/bug-a-starved-host-was-lost-before-the-killed-one.md)
- [A test rewrote a program that its run was reading](bugs/tests/bug-a-test-rewrote-a-program-that-a-run-was-reading.md)
- [An updated Debian could not build simclock](bugs/tests/bug-an-updated-debian-could-not-build.md)
- [A test waited 300 s for a library that was not built](bugs/tests/bug-test-waited-for-a-library-that-was-not-built.md)
- [Tests shared the folder that pytest was started in](bugs/tests/bug-tests-shared-the-folder-they-were-started-in.md)
- [Tests failed, or passed without their fault, when a run ended before it](bugs/tests/bug-tests-whose-runs-end-before-the-fault.md)
- [The end-to-end tests failed on Debian 13](bugs/tests/bug-the-end-to-end-tests-failed-on-debian-13.md)
- [The storm expected a hint from an `add` that had not returned](bugs/tests/bug-the-storm-expected-a-hint-from-an-unfinished-add.md)
- [Two comparisons with Linux passed by luck](bugs/tests/bug-two-comparisons-with-linux-passed-by-luck.md)

## bugs/verdict

- [A check passed on a history with gaps](bugs/verdict/bug-a-check-passed-on-a-history-with-gaps.md)
- [A child's own signal was taken for its script's](bugs/verdict/bug-a-childs-own-signal-was-taken-for-its-scripts.md)
- [A client that was paused until its `stop` passed](bugs/verdict/bug-a-client-paused-until-its-stop-passed.md)
- [A daemon gave up unseen](bugs/verdict/bug-a-daemon-gave-up-unseen.md)
- [A `done` line was still in a pipe](bugs/verdict/bug-a-done-line-was-still-in-a-pipe.md)
- [A history lay among programs](bugs/verdict/bug-a-history-lay-among-programs.md)
- [A key deep in an archive was sent to the guests](bugs/verdict/bug-a-key-deep-in-a-sent-archive-passed.md)
- [A later kill undid a failure](bugs/verdict/bug-a-kill-undid-a-failure.md)
- [A reporter's child died unseen](bugs/verdict/bug-a-reporters-child-died-unseen.md)
- [A running server counted as down](bugs/verdict/bug-a-running-server-counted-as-down.md)
- [A server that never came up counted as heard](bugs/verdict/bug-a-server-that-never-came-up-counted.md)
- [A server's failures were misjudged](bugs/verdict/bug-a-servers-failures-were-misjudged.md)
- [A slow disk changed how an exit was judged](bugs/verdict/bug-a-slow-disk-changed-how-an-exit-was-judged.md)
- [A start started nothing](bugs/verdict/bug-a-start-started-nothing.md)
- [A VM's torn disk took a history unseen](bugs/verdict/bug-a-torn-write-cache-took-a-history.md)
- [A VM's devices counted as written](bugs/verdict/bug-a-vms-devices-counted-as-written.md)
- [A VM's second boot failed the run](bugs/verdict/bug-a-vms-second-boot-failed-the-run.md)
- [A wrapper outlived its server](bugs/verdict/bug-a-wrapper-outlived-its-server.md)
- [A wrapper passed on its script's signal](bugs/verdict/bug-a-wrapper-passed-on-its-scripts-signal.md)
- [An earlier life vouched for an SDK](bugs/verdict/bug-an-earlier-life-vouched-for-an-sdk.md)
- [An empty match hid a line's later numbers](bugs/verdict/bug-an-empty-match-hid-later-numbers.md)
- [An SDK lost its variable](bugs/verdict/bug-an-sdk-lost-its-variable.md)
- [What a kernel answered by itself left before the work on it had passed](bugs/verdict/bug-answers-left-before-their-work.md)
- [An assertion was dated by a later report](bugs/verdict/bug-assertion-had-a-later-time.md)
- [A check passed although it had not heard from a client](bugs/verdict/bug-check-overlooked-a-client.md)
- [A checker inherited an ignored SIGPIPE](bugs/verdict/bug-checker-inherited-an-ignored-sigpipe.md)
- [A checker's children outlived simclock](bugs/verdict/bug-checker-outlived-simclock.md)
- [The checker took a killed coordinator's last writes for a broken promise](bugs/verdict/bug-checker-took-a-ragged-end-for-a-fault.md)
- [`collect` changed a metric that an earlier release had saved](bugs/verdict/bug-collect-changed-an-earlier-releases-metric.md)
- [A count hid a second match in a line](bugs/verdict/bug-count-hid-a-second-match.md)
- [The C++ SDK's assertions were never heard](bugs/verdict/bug-cpp-sdk-was-never-heard.md)
- [Damage came back unwatched](bugs/verdict/bug-damage-came-back-unwatched.md)
- [A `done` line on standard error spoke for standard output](bugs/verdict/bug-done-on-stderr-spoke-for-stdout.md)
- [An earlier boot spoke for one that was killed](bugs/verdict/bug-earlier-boot-spoke-for-a-later-one.md)
- [A changed verdict in the summary was believed](bugs/verdict/bug-edited-verdict-was-believed.md)
- [The run's end cut a child's number](bugs/verdict/bug-end-cut-a-childs-number.md)
- [An event took a client's report unseen](bugs/verdict/bug-events-took-a-report-unseen.md)
- [Metrics, tables and readers gave figures from part of their input](bugs/verdict/bug-figures-from-part.md)
- [Four more ways to overlook a client](bugs/verdict/bug-four-ways-to-overlook-a-client.md)
- [A check passed on a history behind an absolute link](bugs/verdict/bug-history-behind-an-absolute-link.md)
- [Under a parent that ignored SIGCHLD, every command failed](bugs/verdict/bug-ignored-sigchld-failed-checks.md)
- [`Infinity` in an assertion's details failed its check](bugs/verdict/bug-infinity-in-details-failed-a-check.md)
- [A sum of large whole numbers was rounded](bugs/verdict/bug-large-sum-was-rounded.md)
- [A second number in a line was dropped in silence](bugs/verdict/bug-later-number-in-a-line-was-dropped.md)
- [Links were judged by their first folder](bugs/verdict/bug-links-were-judged-by-their-first-folder.md)
- [Locks did not reach other machines, and their errors passed for success](bugs/verdict/bug-locks-did-not-reach-other-machines.md)
- [A lost `metrics.json` beside a wrong summary passed `verify`](bugs/verdict/bug-lost-metrics-file-passed-verify.md)
- [A metric read a number that a signal had cut short](bugs/verdict/bug-metric-cut-by-a-signal.md)
- [A metric over 2^53 lost its last digits](bugs/verdict/bug-metric-lost-its-last-digits.md)
- [A metric skipped lines with an empty group or a CRLF](bugs/verdict/bug-metric-skipped-lines.md)
- [An `Always` hid a `Sometimes` with the same message](bugs/verdict/bug-namesake-hid-a-sometimes.md)
- [The new verdicts misjudged three cases](bugs/verdict/bug-new-verdicts-misjudged-three-cases.md)
- [No warning told of a port that never opened](bugs/verdict/bug-no-warning-of-a-port-that-never-opened.md)
- [Parting words excused a crash](bugs/verdict/bug-parting-words-excused-a-crash.md)
- [Reports through a hard link were not heard](bugs/verdict/bug-reports-through-a-hard-link.md)
- [Reports through a link were not heard](bugs/verdict/bug-reports-through-a-link-were-not-heard.md)
- [Root kept the capabilities that it dropped](bugs/verdict/bug-root-kept-dropped-capabilities.md)
- [The program of seeded schedules could crash after its test had passed](bugs/verdict/bug-schedules-crashed-at-their-exit.md)
- [A server that hung in its shutdown passed](bugs/verdict/bug-server-ignored-its-stop.md)
- [Signals sent a client away unseen](bugs/verdict/bug-signals-sent-a-client-away-unseen.md)
- [A count of complaints passed although nobody had looked](bugs/verdict/bug-silence-of-nobody-passed.md)
- [A state hid a lost history from a new done line](bugs/verdict/bug-state-hid-a-lost-history-from-a-new-done-line.md)
- [A saved state refused a new check of assertions](bugs/verdict/bug-state-refused-an-assertion-check.md)
- [A stuck client with a `stop` was overlooked, and a helper was not](bugs/verdict/bug-stopped-client-was-overlooked.md)
- [The first `done` line ended a report](bugs/verdict/bug-the-first-done-line-ended-the-report.md)
- [The same image undid damage](bugs/verdict/bug-the-same-image-undid-damage.md)
- [Three ends of a reporter's child passed](bugs/verdict/bug-three-ends-of-children-passed.md)
- [A paused VM's client felt a signal that it ignored](bugs/verdict/bug-two-ignored-signals-counted-as-one-felt.md)
- [Damage that nobody read counted as applied](bugs/verdict/bug-unread-damage-counted-as-applied.md)
- [Verdicts that looked better than the run](bugs/verdict/bug-verdicts-looked-better-than-the-run.md)
- [`verify` overlooked lost events](bugs/verdict/bug-verify-overlooked-lost-events.md)

## bugs/vm

- [A VM that hung in its boot held the run for ever](bugs/vm/bug-a-boot-that-hung-was-never-stuck.md)
- [A `corrupt` event froze a VM's programs](bugs/vm/bug-a-corrupt-event-froze-a-vm.md)
- [A debugger in a VM could not clear a flag, and so changed the program's answer](bugs/vm/bug-a-debugger-in-a-vm-could-not-clear-a-flag.md)
- [A folder of over 1,000 levels could not be put on a VM's further disk](bugs/vm/bug-a-deep-folder-did-not-reach-a-vms-disk.md)
- [A VM paid nothing for a durable direct write](bugs/vm/bug-a-forced-write-paid-no-flush.md)
- [A VM that copied large files at its boot was called stuck](bugs/vm/bug-a-long-boot-was-called-stuck.md)
- [A new image took a VM's moved folder](bugs/vm/bug-a-new-image-took-a-moved-folder.md)
- [A restored VM read another worker's page](bugs/vm/bug-a-restored-vm-read-another-workers-page.md)
- [A second place hid a VM's folder from the results](bugs/vm/bug-a-second-place-hid-a-folder-from-the-results.md)
- [A signal with an impossible stack vanished](bugs/vm/bug-a-signal-with-an-impossible-stack-vanished.md)
- [A VM could not open its output to read as well](bugs/vm/bug-a-vm-could-not-open-its-output-to-read.md)
- [A VM faulted on an access that was not made](bugs/vm/bug-a-vm-faulted-on-an-access-that-was-not-made.md)
- [A VM that rewrote its disk filled its host's](bugs/vm/bug-a-vm-kept-removed-packs-open.md)
- [A VM did not resolve a name with a final dot](bugs/vm/bug-a-vm-knew-no-final-dot.md)
- [In a VM, `int $0x80` made another call than the one that it named](bugs/vm/bug-a-vms-32-bit-call-was-another-call.md)
- [A VM's seccomp filter was told an address in the kernel](bugs/vm/bug-a-vms-filter-gets-a-kernel-address.md)
- [A VM's given files had another device than their folder, and another inode in its listing](bugs/vm/bug-a-vms-given-files-had-other-numbers.md)
- [A VM's given files did not keep to its disk's settings](bugs/vm/bug-a-vms-given-files-missed-the-disk.md)
- [A VM did not put a signal's alternate stack back](bugs/vm/bug-a-vms-handler-lost-its-stack.md)
- [A VM's mapped pages were too cheap](bugs/vm/bug-a-vms-mapped-pages-were-cheap.md)
- [A VM's overlay lost data that ext4 keeps](bugs/vm/bug-a-vms-overlay-showed-through.md)
- [A VM's script did not start on a failing disk](bugs/vm/bug-a-vms-script-did-not-start-on-a-failing-disk.md)
- [A VM's wild pointers read the host's stack and clock](bugs/vm/bug-a-vms-wild-pointers-read-the-host.md)
- [In a VM, a write parted a file from its hard links](bugs/vm/bug-a-vms-write-parted-hard-links.md)
- [A folder of very many names cost a small VM all its final files](bugs/vm/bug-a-wide-folder-cost-a-vm-its-files.md)
- [A file of an earlier VM recipe stayed in the build folder](bugs/vm/bug-an-earlier-recipes-file-stayed-in-the-build.md)
- [A VM's export looked in the wrong folder of the overlay](bugs/vm/bug-an-export-looked-in-the-wrong-folder.md)
- [A VM counted damage as read too soon](bugs/vm/bug-damage-counted-as-read-too-soon.md)
- [Damage that a kill had taken counted as read](bugs/vm/bug-damage-that-a-kill-took-counted-as-read.md)
- [A VM's ext4 confirmed writes that it had not saved](bugs/vm/bug-ext4-confirmed-writes-after-errors.md)
- [A fork that failed for lack of memory panicked a VM](bugs/vm/bug-failed-fork-panicked-a-vm.md)
- [A VM that was killed with a full disk came back read-only](bugs/vm/bug-full-vm-disk-came-back-read-only.md)
- [A VM's kernel that the host killed ended the experiment](bugs/vm/bug-host-killed-vm-kernel-ended-the-experiment.md)
- [A pause of the host ended a booting VM](bugs/vm/bug-host-pause-ended-a-booting-vm.md)
- [The host's limit on processes failed a VM's forks](bugs/vm/bug-host-process-limit-failed-vm-forks.md)
- [A VM's guest saw the host kill its programs](bugs/vm/bug-host-signals-reached-vm-programs.md)
- [No VM booted on a host that has /dev/sda](bugs/vm/bug-host-with-sda-booted-no-vm.md)
- [A VM that ended killed lost its mounted files from the results, and a loss only got a warning](bugs/vm/bug-killed-vm-lost-mounted-files.md)
- [A killed VM's kernel ran on, and tearing struck what was synced or never written](bugs/vm/bug-killed-vm-ran-on.md)
- [A loop of `iretq` stopped a VM's clock](bugs/vm/bug-loop-of-iretq-held-a-vm.md)
- [No VM started on a host with AMX](bugs/vm/bug-no-vm-started-on-hosts-with-amx.md)
- [Old bytes in a VM's file that grew after a kill](bugs/vm/bug-old-bytes-in-a-file-that-grew-after-a-kill.md)
- [One VM's trouble lost every guest's files](bugs/vm/bug-one-vm-lost-every-guests-files.md)
- [Packets kept during a pause panicked a VM's kernel](bugs/vm/bug-packets-after-a-pause-panicked-a-vm.md)
- [Root set a VM's clock back](bugs/vm/bug-root-set-a-vms-clock-back.md)
- [A small VM's kernel panicked as it took a new image](bugs/vm/bug-small-vm-panicked-in-an-upgrade.md)
- [A VM's urgent data was read in line, and three other options misled](bugs/vm/bug-urgent-data-was-read-in-line.md)
- [A VM could not reach some addresses, and was not told of others](bugs/vm/bug-vm-addresses-differed.md)
- [Each boot of a VM reset the mode and owner of its own folders](bugs/vm/bug-vm-boot-undid-a-synced-mode.md)
- [A VM on a slow disk booted into the run](bugs/vm/bug-vm-booted-into-the-run.md)
- [After a pause, a VM's program made one more call before its alarm's handler](bugs/vm/bug-vm-call-came-before-an-alarm-in-a-pause.md)
- [A VM charged its pause to the thread that was running](bugs/vm/bug-vm-charged-a-pause-to-a-thread.md)
- [A VM's clock was 100 s ahead near 1970](bugs/vm/bug-vm-clock-wrong-near-1970.md)
- [A VM computed for free](bugs/vm/bug-vm-computes-for-free.md)
- [A deep folder in a VM lost every guest's files](bugs/vm/bug-vm-deep-folders-lost-files.md)
- [A VM differed on every run where `personality` was refused](bugs/vm/bug-vm-differed-with-random-addresses.md)
- [A VM's `disk.size` was cut to 16 GiB with no word](bugs/vm/bug-vm-disk-size-was-cut.md)
- [A VM dropped what a call had written to a lazily freed page](bugs/vm/bug-vm-dropped-what-a-call-wrote.md)
- [Two failures of a VM named the wrong cause or cure](bugs/vm/bug-vm-failures-gave-wrong-advice.md)
- [`rdtsc` with a prefix was a `SIGSEGV` in a VM](bugs/vm/bug-vm-faulted-on-a-prefixed-rdtsc.md)
- [A VM's signal handlers were told of an earlier fault](bugs/vm/bug-vm-handlers-were-told-of-an-earlier-fault.md)
- [A VM's programs had only 512 GiB of address space](bugs/vm/bug-vm-has-too-few-addresses.md)
- [A polling io_uring stopped a VM's clock](bugs/vm/bug-vm-hung-on-a-polling-ring.md)
- [A VM accepted `disk.writeback` and ignored it](bugs/vm/bug-vm-ignored-disk-writeback.md)
- [A VM's program kept pages that it had replaced](bugs/vm/bug-vm-kept-pages-that-were-replaced.md)
- [A VM's kernel spun for ever, waiting for a program that it had killed](bugs/vm/bug-vm-kernel-spun-for-a-killed-program.md)
- [A VM's kernel worked for free](bugs/vm/bug-vm-kernel-worked-for-free.md)
- [A VM killed programs while most of its memory was cache](bugs/vm/bug-vm-killed-programs-with-memory-to-spare.md)
- [A VM that ran out of memory could kill all its programs and panic](bugs/vm/bug-vm-killed-too-many-for-memory.md)
- [A VM's long `rep` string held off signals](bugs/vm/bug-vm-long-string-held-off-signals.md)
- [A VM lost a synced overwrite of a file from a mount or an image](bugs/vm/bug-vm-lost-a-synced-write-to-a-given-file.md)
- [A VM lost an `O_DSYNC` write that lay below an unsynced one](bugs/vm/bug-vm-lost-a-synchronous-write.md)
- [A VM with no memory free lost an order, and its programs never ran again](bugs/vm/bug-vm-lost-an-order-for-lack-of-memory.md)
- [A VM lost signals that had waited through a pause](bugs/vm/bug-vm-lost-signals-kept-through-a-pause.md)
- [A VM lost the last x87 address on a busy host](bugs/vm/bug-vm-lost-the-x87-address-on-a-busy-host.md)
- [A VM asked its host for mappings that hosts treat differently](bugs/vm/bug-vm-mappings-depended-on-the-host.md)
- [A VM's program got SIGSEGV at the host's limit on mappings](bugs/vm/bug-vm-met-the-hosts-mapping-limit.md)
- [A VM's cache misses and its kernel's copies were free](bugs/vm/bug-vm-misses-and-copies-were-free.md)
- [A guest's name with a final dot does not resolve in a VM](bugs/vm/bug-vm-names-with-a-final-dot.md)
- [A VM that ran out of memory stopped the clock](bugs/vm/bug-vm-out-of-memory-stopped-the-clock.md)
- [A VM's overlay showed through its mounts and results](bugs/vm/bug-vm-overlay-showed-through.md)
- [A VM paid for a string again after each signal](bugs/vm/bug-vm-paid-for-a-string-again.md)
- [A VM's programs began with the host's vector registers](bugs/vm/bug-vm-programs-began-with-host-registers.md)
- [A VM's programs ran on the host when its kernel died](bugs/vm/bug-vm-programs-ran-on-the-host.md)
- [A VM's programs read the host's `rdrand`](bugs/vm/bug-vm-programs-read-the-hosts-rdrand.md)
- [A VM went on running code that `truncate` had cut off](bugs/vm/bug-vm-ran-code-that-was-cut-off.md)
- [A VM ran whatever could be read](bugs/vm/bug-vm-ran-data.md)
- [A VM's random bytes depended on later events](bugs/vm/bug-vm-randomness-depended-on-later-events.md)
- [A VM's real-time thread ran past the end of the run](bugs/vm/bug-vm-real-time-thread-ran-past-the-end.md)
- [A request beside bulk flows took twice as long in a VM](bugs/vm/bug-vm-requests-waited-behind-bulk.md)
- [A signal's frame in a VM overwrote the memory below a small alternate stack](bugs/vm/bug-vm-signal-frame-overflowed-its-stack.md)
- [Signal handlers in a VM changed AVX-512 registers](bugs/vm/bug-vm-signal-handlers-changed-registers.md)
- [Sockets' buffers stopped at 208 KiB in a VM](bugs/vm/bug-vm-socket-buffers-were-small.md)
- [A VM started later programs in a working folder that had been replaced](bugs/vm/bug-vm-started-programs-in-the-old-folder.md)
- [A VM that died in its replay stayed dead](bugs/vm/bug-vm-stayed-dead-after-replay.md)
- [A VM's program left its translations at `iret`](bugs/vm/bug-vm-stopped-its-clock-after-iret.md)
- [A VM gave an MMX instruction's x87 exception the number of SSE's](bugs/vm/bug-vm-took-mmx-for-sse.md)
- [A VM's large transfer stayed slow after the disk had recovered](bugs/vm/bug-vm-transfer-outlasted-a-slow-disk.md)
- [A VM's watchpoint that was off could end the run](bugs/vm/bug-vm-watchpoint-that-was-off-ended-the-run.md)
- [A VM's hardware watchpoints never fired](bugs/vm/bug-vm-watchpoints-never-fired.md)
- [After a pause, a VM's program went on before the clock's step](bugs/vm/bug-vm-went-on-before-a-step-in-its-pause.md)
- [A VM whose system calls were slow was called stuck](bugs/vm/bug-vm-with-slow-calls-was-called-stuck.md)
- [A VM accepted `disk.writeback: 30s` and lost older writes](bugs/vm/bug-vm-writes-back-later-than-asked.md)
- [A VM's lazy binding lost half of an AVX-512 argument](bugs/vm/bug-vm-xrstor-cleared-avx-512.md)
- [Calls to the vsyscall page failed in a VM](bugs/vm/bug-vsyscall-failed-in-a-vm.md)

## releases

- [The dropped promises, and the manual's contradictions](releases/dropped-promises-and-contradictions.md)
- [The figures of 0.3.0 and 0.7.0](releases/earlier-figures.md)
- [The speed and memory of single parts, up to 0.8.0](releases/figures-of-parts.md)
- [The figures of the unreleased 0.16.0](releases/figures-of-the-unreleased-0.16.0.md)
- [Figures up to 0.13.0](releases/figures-up-to-0.13.0.md)
- [What 0.13.0 left undone](releases/left-undone-at-0.13.0.md)
- [The list of promises](releases/list-of-promises.md)
- [Loosened checks, judged against their first forms](releases/loosened-checks-judged.md)
- [Checking the promises from outside](releases/promise-checks.md)
- [Release 0.2.0 against its baselines](releases/release-0.2.0-figures.md)
- [Release 0.9.0 against 0.6.0](releases/release-0.9.0-figures.md)
- [Tests changed in 0.10.0](releases/tests-changed-in-0.10.0.md)
- [Tests changed in 0.11.0](releases/tests-changed-in-0.11.0.md)
- [Tests changed in 0.12.0](releases/tests-changed-in-0.12.0.md)
- [Tests changed in 0.14.0](releases/tests-changed-in-0.14.0.md)
- [Tests changed in 0.15.0, and the reviews of its parts](releases/tests-changed-in-0.15.0.md)
- [Tests changed in 0.16.0](releases/tests-changed-in-0.16.0.md)
- [Tests changed in 0.17.0](releases/tests-changed-in-0.17.0.md)
- [Tests changed in 0.18.0](releases/tests-changed-in-0.18.0.md)
- [The tests that were changed for 0.7.0](releases/tests-changed-in-0.7.0.md)
- [What the fixes since 0.9.0 cost](releases/what-the-fixes-since-0.9.0-cost.md)
- [Winning back speed](releases/winning-back-speed.md)
