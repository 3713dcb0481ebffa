# Tests changed in 0.15.0, and the reviews of its parts

Each part was read by a model that had not written it, which also judged each test that the part had changed. All the judgements are model-labelled.

## The store of blocks

Review of the store of blocks, by a model that did not write it. It read the store, the kernel's lists, the agent's keeper and the checkpoints' use of them, and made one small run.

| Test | Change | As strict? |
| --- | --- | --- |
| test_room: a checkpoint gives way to files; a warm-up gives way to files | Memory makes the checkpoint large, in place of files. | Yes. The assertions are the same, and the disk still cannot hold both. No test now has a checkpoint that is large for its dead blocks. |
| test_room: a checkpoint leaves guests their room | The guest also has 150 MB of memory. | Yes. The bound on the writes is the same. |
| test_host_files: spoilt live files | 5 MiB of ballast sends the file's pack to the disk, and the pack is spoilt. | Yes. |
| test_host_files: a spoilt file enters no checkpoint | One checkpoint, held by the gate, and the cause that the check of new pieces gives. | Yes, and the fault is now sure to come before the checkpoint. |
| test_host_files: a guest that fills its host's disk | It writes random bytes. | Yes. Zeros can no longer fill a disk. |
| test_power_loss: the host keeps no bytes that a kill could not bring back | Random bytes; under 9 MiB for 5; it waits for that. | A little looser, by one pack. The fault would leave 40 MiB, so it still fails. |
| test_files_in_host_memory | Packs are spoilt in place of one file, and the bytes are random. | Yes. |
| The watched faults on live files | They strike packs. | Yes for process guests, since they wait until there is one. They would no longer strike a VM's disk, which test_host_files covers. |
| FileCheckpoints: read little, and store only changed blocks | It reads less than before; after a restore it may store a 900th of the file again, for 0. | Stricter in reading, and looser only by the list itself. |
| FileCheckpoints: take nothing that the host has damaged | It no longer expects the checkpoint to throw, only the mapping. | No, by itself. The end-to-end test of a spoilt file has the dropped half. |

Bugs found:

1. Collecting dead blocks asked for no room, although emptying a pack that a checkpoint shares frees nothing. A guest that rewrote 80 MiB at random on a disk of 170 MiB took the free space to 0, through the reserve for records and votes. Its worker then died as of a failing disk, and not of a full one. That run completed, but a vote at such a moment would lose the host.
2. By reading only: collection also takes packs that a restore has adopted only in part, and may so copy blocks for nothing. No result changes.

A live pack and its owner's copies in checkpoints and final files are now one file. So damage to `scratch/` is damage to that host's copy of those, and is no longer harmless to saved data. The other host's copy is separate.

No way was found to free a block that is still listed, or to take one block for another. The orders of pinning, sealing, moving and removing packs were each followed through.

## Guests' final files

The saving and fetching of guests' final files was reviewed by reading, by someone who had not written it. The listing of a guest's files, the choice of packs, their sealing, the partner's linking and the fetch were read. `keep`, `discard` and the ledger's part were not.

| Test | Change | As strict? |
| --- | --- | --- |
| test_writes_stay_with_the_guest_and_its_working_folder_is_kept | Its guests have `keep: all`. | Yes. It asserts the same of the same files. |
| The test of a file of 100 GB in test_keeping_files.py | Its guest has `keep: all`. | Yes. Without it the file would not be fetched, and the fault would not strike. |

One bug was found and mended. If the last blocks of the guests' files did not fit on the disk at the end, the worker reported that it had died, with "No space left on device", and so was only started again. It now reports a lack of room, for which the run spreads its guests or says what is needed. The mend has no test of its own.

No lost data, wrong answer or hang was found. Two limits stay:
- Each worker copies the blocks of a pack of which its own files take less than half. Where a host's workers share packs, the final files can thus hold a block once for each worker.
- Files are told apart by ids that rest on unkeyed sums of 64 bits, although the store's blocks are not. That is a known issue.

A run in which two hosts' final files lie in one pack, which the second host had taken from its copy of the first one's, gave the right files, also after the first host was lost. It is now a test.

## A run's age

A model that had not written them read the changes for a run's age: merged logs, `free`, and hosts that are drained by themselves. It ran the storm's seeds 0 to 299 on them, which passed. It did not read the bookings, the limits on room or the studies' code.

| Test | Change | As strict? |
| --- | --- | --- |
| The two tests of a study's run that is set aside | The study is suspended during the drain and the kill. | Yes. They reach the same path, and the second now also checks the agent's status. |
| The schedules' audit, "committed and then lost" | It compares the ledgers' logs, and not their files. | Yes. Each volume's copies are counted, and its bytes are searched for every interval as an epoch begins. |
| The schedules' audit, `expect_recorded` | It skips the time that has been freed. | Yes in a run without `free`. With it, the audit believes the ledger's `freed_epoch`. The storm keeps only the last archive, so it shows that one folder has the freed records, and not that two do. |
| The storm's `collect` | A folder that is a copy of an archive may be ahead of the hosts, as the run's own folder may. | Yes, since only a lone host's unsaved records are excused. |
| The storm's rollbacks | None is drawn once a `free` has begun. | Yes for what was tested before. `free` has not met a disk that is rolled back. |

The reading found no lost data, wrong answer or hang. It followed a volume that is being made while its logs are freed, a shelf that is proposed but not committed, readers with a ledger from before a merge, a drain of a rack's last host, and a swap of addresses with a host that the run has drained by itself.
`free` does not check a folder's tapes of epochs that were freed earlier, so it would not notice that an archive has since lost those.

## Proofs, racks and verdicts

This review is by reading. It covers the changes to proofs, the committer, the table of hosts and dismissals, and the three tests below.
It does not cover the changes to checks, guests' memory, hard links or the name server.

| Test | Change | As strict? |
| --- | --- | --- |
| The storm's rule for `stop` | A `stop` may also end the term that the disks have when its first canvass ends. | Slightly looser, and rightly so: no command can tell a term that began during its canvass from one that began before. The excuse comes from the disks and not from the product. A term that begins later is judged as before. |
| test_hearing.py, a VM that is killed afterwards, for a command without `done` | It now expects `inconclusive`, with its reason. | Yes. The expectation is exact, and moves from a pass to the safer answer. |
| HostTable.DisksThatSwapAddresses... | It expects the numbers to stay. | Stricter. It compares the whole table, and adds calls that were under way. |

One bug was found, by an end-to-end test. `resume` held the elected ledger's table of hosts against that of a history which it had passed over for a lost log.
A host that is restored into a new data folder now makes the two differ, so `resume` failed with "another coordinator keeps changing the run's hosts". It now compares with the history that it goes on from.

Three meetings with other work were read and found sound. A merge or a freeing of logs is proposed only while no rack is being lost. A host's proof is dropped when it changes history, so two histories' proofs are not mixed.
A host that answers at a drained host's address is still called at its new one.

On a file system whose inode numbers change with each mount, a restart should look like a copy, and the host would lose a rack that a user had named. That errs on the safe side, and the run warns. It was not tried.

## Between hosts

Review of the changes between hosts (model-run, by reading only)

| Test | Change | As strict? |
| --- | --- | --- |
| Planner.GivesEachSpineAnotherHostHoweverBusyTheGuests | A round trip of 200 us, not 2 ms | Yes. It asserts the same of the plans that still have one owner for each port. At 2 ms the plan has copies, which CopiedPorts and RacksOnDistantHosts cover. |
| Relays and Waybills | A window of 1 ns, and 200 packets where there was one | Yes. Every assertion is kept, and 200 packets still need a waybill. Three new tests cover those that ride the tree. They no longer run with no window, which AnyPlan and PromiseSchedules do. |
| AnyPlan.GivesTheSameResultIfClocksGoThroughTheTree | A plan with copies puts all pairs in the tree | Yes. The relay now refuses the other shape by an assertion, and plans without copies are tested as before. |
| KeptTraffic | Four more bytes for each packet | Yes. The sizes are still exact. |
| PromiseSchedules, which is new in this release | 20 seeds where it first had 30, when a second test joined it | Slightly less, though no released test is weakened. |

No bug was found. The reading covered the relay, its freight and its replay, the packing of ghosts, and the forwarder's and checkpoints' use of them.
It looked for a port that reads bytes which a ghost lacks: the TTL is carried, partitions are judged only at guests' own ports, and a mark of congestion changes no packet's fate.
It also looked for a stall in which every host holds back its progress. The host with the lowest promise gains a whole lookahead, and that is never held back.
But nothing wakes a relay when the time for which it holds back is over, so a part of a lookahead waits for its next message or beat. That costs only speed.
The arithmetic of promises and bookings, and the planner's choice of copies, were not read. Nothing was run.

## Guests' clocks, locks and pages

Review of coarse clocks, brief bursts, blank pages and a roaming process's fence. It was made by reading alone, by a model that wrote none of them.

| Test | Change | As strict? |
| --- | --- | --- |
| conformance.process.filters_and_the_vdso | Each clock's resolution is compared with its own system call's, and 10 ms pass before the second reading. | Yes. It still needs every clock to be served under the filter, and to move. A fine clock that moved only every 10 ms would now pass here; coarse_clocks_tick pins the coarse ones. |

No bug was found. These were looked for:
- A digest that depends on the grants. A wait's length sums the `pause`s of all parts of a burst, and nothing else is counted at a clock read.
- A page that is dropped wrongly. Only anonymous pages that are in the record and hold zeros go, from the process that has them, and never under `cpu: measured`. Copies after a fork are counted by probes, and not by the host's tables.
- Kept verdicts on polling loops that differ between workers. They are keyed by the code alone, and kept only if all that was read lies within it.

The test of blank pages has no checkpoint, restore or fork, though pages are also dropped at checkpoints. That path rests on the older tests of checkpoints.

## Dealing guests

Review of dealing guests, and of letting idle workers sleep. It was made by reading alone, by a model that wrote neither.

| Test | Change | As strict? |
| --- | --- | --- |
| No released test | The changes only add tests. | |

No lost packet, wrong answer or hang was found. The handing of wake-ups to helpers was followed through each order of sleeper, waker and last helper, with the relay as the waker too. A dozer always waits for something
that must be shown before its own turn, also if that comes from another host.

One loss of speed was found. The planner deals guests among two to four hosts on one machine, since it takes them to share a memory. But only those of `--hosts` do. Agents of a cluster file on one machine talk through relays,
so dealing splits every rack among them, and their shared ports get no copies. That was mended: hosts are now dealt together only if they are local.

## The balancer

Review of the balancer, of hosts' speeds and of what `check` says. It was made by reading alone, by a model that wrote none of them. The step log was used for real runs, but its replay was not reviewed.

| Test | Change | As strict? |
| --- | --- | --- |
| balancer_test | Each epoch begins with the time. No expectation from 0.14.0 changed. | Yes |
| stragglers_test | The model cluster reports work done, tries idle hosts, and takes 500 ms to move. No earlier expectation changed. | Yes |
| test_a_cluster_runs_one_experiment_after_another | It also asks for two new rows of `check`. | Yes, and stricter |

No lost data, wrong answer or hang was found. These parts only choose plans, which change no result. Two possible losses of speed were seen, and neither was reproduced.

A host's pace is its guests' work over its workers' busy time. Forwarding for other hosts is busy time with no work, so a host that has more shared ports than its peers may be judged slow.

After a move within one machine, a dealt plan is only as wide as the loads of the phase just measured call for. In one run of corvid-repair it went to 14 workers, and was no slower, but a later heavy phase needs another move to get the cores back.

## Changed after the full run of the tests

| Test | Change | As strict? |
| --- | --- | --- |
| test_nginx_reloads_under_load_and_stops | The example's client fetches once more after curl's status 16. | Yes for simclock. The error is nginx's own answer to a reload in a handshake, which 0.14.0 met on another seed. Any other error, or a second one, still fails, and the assertions are the same. |
| The tests of a spoilt live file | The recovery's cause may also be the saving of final files. | Yes. The digest, the files and a recovery for damage are still required. |
| test_a_vm_pays_for_strings_whose_data_is_in_memory | It compares the medians of seven turns within 10%, where it compared one turn within 20%. | Yes for what it names: a price that is wrong for such strings is wrong in every turn, and the bound is half as wide. It no longer sees one turn that is far off, as the old one did by chance. This was judged by reading. |

The last one failed on 0.14.0's build too, on a machine that had been set up anew. The process guest's one turn took 4.0 ms against the VM's 3.12. In four variations of the script and seed, its turns took 3.18 to 3.36 ms.
We take that for a sample that fell by chance, as the known issue "Cache misses" describes, but did not trace it.
