# One store of blocks for each host

## The problem

Each file that a guest wrote was a file of the host, and a checkpoint copied it to two hosts. So even zeros took three times their size, and corvid-repair's 600 GB, which have under 3 GB of distinct blocks, would have needed 2 TB.
Every write also made a call to the host inside the step, and an overwrite made three, for the undo log.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| What a reference is | The block's hash; its place in a pack; a number in a table | A number of 4 bytes. For 160 million references, hashes take 2.5 GB that do not compress. With places, every collection would have to visit every guest, in the step. |
| Who shares | A worker; a host | A host, from the start. 29 workers would each have kept the pool of 256 MiB, on both hosts: 15 GB. The price is 256 spin locks in shared memory, and a way for the agent to give up one whose holder was killed. |
| Telling blocks apart | XXH3; comparing bytes; a cryptographic hash; a keyed universal hash | NH with a random key. A test makes two blocks with the same XXH3 in six lines, and the old code took those for one in its cache of parts and in mapped files. Comparing needs a read from the host for each duplicate, in the step. SHA-256 would take about 2 µs a block; NH took 0.2 to 0.3 in profiles. |
| The key | One for the run; one for each store | One for each store. A restore then reads each distinct block to name it, which is less than the copying that it replaces, and no key is ever saved or sent. |
| Where a new block goes | Appended to a file; a buffer in memory | A buffer, whose dead slots are used again. A database writes the end of its log anew at each commit, and appending would have kept every version. |
| How a checkpoint names blocks | References, with a table of the store; places | Places, listed afresh at each checkpoint and stored like memory. A table would be rewritten whole, and a guest could not move without its host's. The arena's references are saved too, for nothing, at 0.1% of the files' size. |
| The packs' format | That of memory; another | Another. Memory's frames of 64 KiB would make each read of 4 KiB unpack sixteen blocks. |
| Freeing safely | Counts on disk; hard links | Hard links. The store's counts only ever remove a name in `scratch/`, so copying, committing and pruning, which the storm tests, did not change. |

Scratch files, the sums of guests' blocks, borrowed blocks, their side files and reflinks are gone. An undo log now shares its blocks with the file, and copies nothing where they line up.

## Figures

From `benchmarks/stored_blocks.py`, with two local hosts. Each is a single run on a machine with a load of 60 to 90 on 32 cores, so **the times are good to a quarter at best**. 0.14.0 had link-time optimisation, and this build had none. The digests were equal.

| Case | Peak disk in MiB: 0.14.0; now | CPU s: 0.14.0; now |
| --- | --- | --- |
| 40 GB of zeros | not run; 7 | not run; 4.5 |
| 40 GB of one pattern | not run; 19 | not run; 19.2 |
| PostgreSQL, scale 20 and 20,000 transactions | 698; 456 | 36.2; 37.0 |
| RocksDB, 200 MB filled, overwritten and read | 981; 940 | 31.9; 29.3 |
| 256 MiB rewritten 8 times at random | 1,288; 1,715 | 13.2; 15.7 |
| 16 MiB rewritten 128 times at random | 81; 139 | 8.0; 11.2 |

64 MiB that are written once take under 2.1 times that on two hosts, which a test holds. At corvid-repair's full size, 150 GB of OSDs' writes took 1.1 GB on each host.

**Random rewriting is the worst case.** By `perf`, the worker, which the clock waits for, took 5.8 s for the 16 MiB where 0.14.0's took 7.0. But the agent took 3.6 s for 1.7, since each version was written to a new file, summed twice and removed.
So a worker whose blocks die after they were sealed now gets larger packs, up to 32 MiB. The agent's share of the CPU time then fell from 39% to 25%, where 0.14.0's is 20%. For the 256 MiB, run side by side, worker and agent took 14.3 and 9.8 s, against 14.9 and 13.1.
The table is from before that change. The disk is larger in this case, because a checkpoint holds a pack's dead blocks too: up to 1.5 times the live ones, in two checkpoints on two hosts. A limit of 1.1 would move 4.7 blocks for each that is written, in place of 0.7.

## Blocks that two hosts have

With the same data on two hosts, each keeps its own packs and a copy of the other's, which is four times the distinct bytes. We weighed three ways.

| Way | Verdict |
| --- | --- |
| Keep a copy as references into the host's own packs | Every check of a copy is a checksum of a file, and all of those would have to change. |
| Agree on who stores a block before a checkpoint names it | It alone spares the sending. It puts a round of messages into each checkpoint, and needs names that hosts share. Not built. |
| After the commit, the host with the higher number uses its copy of the other's pack | Built. The protocol is unchanged, since a checkpoint may already name any pack of the one before. |

Giving way by the packs' random ids, and not by the hosts' numbers, would leave both hosts with half-dead packs, and each collection would make the duplicates again.
A test has 30 MB on two hosts come to under 2.4 times that. But the blocks of the last two checkpoints are still there four times, so the peak falls only in a run that writes over many checkpoints.
Nor is a block found that the later host writes after it has looked at the pack. We did not measure this on Ceph.

## Wrong guesses

- We expected files to be what stands between corvid-repair and a disk of 60 GB. With them gone it is the checkpoints of guests' memory: 7.2 GB on each host a quarter through the load, and 15 GB in all at the small size. Those share only within a worker, and only what is aligned to a page.
- We expected loading to speed up by as much as the guests' kernel had taken. At the small size it went from 122 s to 82, on another machine and with other changes. Workers are busy for only an eighth of it, and mostly wait for each other.
- We took collecting for something that gives room. A review showed it filling a small disk to the last byte: it writes first, and a pack that a checkpoint has too frees nothing.
- The stand-in for the engine in the storm replaces the real one function by function, so a new function linked without complaint and ran on the wrong state.

## What was left in 0.15.0

[Borrowing pages](borrowing-pages.md) takes up the first three.

- A copy or a move sends whole packs, even if the other host has some of their blocks. A worker's guests that write at the same time share packs, so a host that takes one of them fetches the others' blocks too.
- Guests' memory could use the same store, and so be shared across workers. VMs' disks could too.
- The storm runs on a stand-in for the engine, so it does not reach the store. Threads that write, collect, list and restore at random do, in `tests/unit/blocks`.
- Under `cpu: measured` the store is shut with the rest of the shared memory, so each call that writes a file costs a fault and two `mprotect`s. We did not time that.
