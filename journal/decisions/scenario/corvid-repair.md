# corvid-repair: its client, and where its time and disk go

## The problem

corvid-ceph has no clients while Ceph repairs, and its data lies in the page cache, so it measures neither what a storage lab asks about nor what such a run costs. corvid-repair adds raw disks, small caches and
600 clients whose every answer is checked.

## Choices

| Question | Options | Chosen, and why |
| --- | --- | --- |
| How the client gets librados | Link it; build the client inside the image; `dlopen` | `dlopen`, of ten functions. Linking would add 12 MB and Boost to every user's first build, and a compiler would enlarge the image. It also lets the tests put in a stand-in. |
| How to check reads beside concurrent writers | One writer for each object; a general checker of linearizability; Ceph's versions | Versions. One writer would change the Zipf load. Each answer carries the object's version, which gives an order, and checking a given order takes one sort. A store that lied about versions could not pass, since the order must still fit the clock and the bytes. |
| Where a write says who made it | An extended attribute; its first block | Its first block, so that a request stays a plain read or write. Each write thus adds 4 KiB that nothing shares. |
| The pool of 256 MiB | In each client's memory; computed | Computed. 600 copies would take 150 GiB. Each block of 4 KiB is drawn alone, which is the hard case for sharing. |
| How a client knows the phase | Fixed times; asking the monitor; signals | Signals from events. The load's length is not known beforehand, and 600 clients that poll would be another load. |
| Percentiles | Each client's histogram; a line for each request | A line each, about 90 bytes. Percentiles of percentiles are wrong, and the checker needs the lines anyway. |
| Two sizes from one setting | A second file; a formula | `megabytes` is 64 + 1.6 × `osds`, which gives both 1,024 at 600 and 256 at 120. |

**The pool is evened out before it is loaded.** With corvid-ceph's eight placement groups for each OSD, `crushtool` put 1.78, 1.98 and 2.05 times the mean on the fullest of 600 OSDs after the rack's loss, in three pools. Ceph stops
a backfill at 90% of a disk, which is 1.8 times the mean here, so the full size would most likely never heal. After `osdmaptool --upmap` the fullest has 1.15 times, and no OSD gained over 0.42 in those three losses.
More placement groups would have done too, but would change Ceph's work. The full size has not been run.

## The small size, once

This is one run of 120 OSDs on 32 otherwise idle cores, with a build that had no link-time optimisation. Two agents ran on one machine. All guests were pinned to the one whose data was in `/dev/shm`, in 29 workers, and the
other kept its copies on a disk, since neither place had room for both. So live files cost less than they would on a disk. It passed, with the digest 548e192c…, over 41.7 million packets.

| Phase | Virtual s | Wall s | Slowdown | Million packets | What the slowest worker did, in s |
| --- | --- | --- | --- | --- | --- |
| Start, until the pool is clean | 16.5 | 38 | 2.3 | 0.8 | Programs 18, kernel 7, translating 6 |
| Loading 10 GiB, three times over | 4.0 | 122 | 30 | 32.0 | Kernel 68, programs 24, keeping step 16, network 10 |
| Clients, before the loss | 10.1 | 22 | 2.1 | 1.1 | Programs 12, kernel 5 |
| **From the loss until healed** | 35.5 | 80 | **2.25** | 6.6 | Programs 38, kernel 25, keeping step 6 |
| Of that, while data moves | 1.75 | 19 | **10.9** | 3.3 | Kernel and programs alike |
| Reading back, and the end | 0.6 | 18 | | 1.2 | Finishing 7 |
| The whole command | 66.8 | 279 | **4.2** | 41.7 | |

Ceph reported health 35.5 s after the loss. The p50 and p99 were 0.88 and 2.3 ms before it, and 0.52 ms and 7.0 s during the repair.

| Peak | GiB |
| --- | --- |
| Live files, for 30 GiB of objects and the repair's copies | 34.7 |
| Checkpoints, on each of the two hosts | 33.1 |
| Records, on each | 0.1 |
| Workers' memory | 11.4 |

## What the speed work should know

- **The cores mostly wait.** The run took 6,850 CPU seconds, and its workers waited for 6,730 of their 8,000 or so. A run of 20 OSDs on one worker took 115 CPU seconds, so six times that is about the real work. Idle workers spin.
- **Loading is the largest phase,** at 260 MiB of OSDs' writes a second, on 29 workers. One worker had loaded a sixth of the data in 30 s on a crowded machine, so 29 gain only about half again. Over half of it is in the guests' kernel, where writes to the host's files
  happen inside the step. We did not profile further. The full size has twenty times the data.
- **Nothing of the pool is shared.** The 30 GiB have 0.3 GiB of distinct blocks, yet each host's checkpoint is as large as the live files. The peak is 3.0 times the guests' bytes. At that rate the full size needs 2 TB.
- **The idle wait has a slowdown of 1.3 to 2,** from heartbeats and 600 requests a second, and is most of the repair's wall time here. At the full size it has five times the guests and requests.
- **One OSD made 7.2 million calls,** where the first made 0.4 million. It held the run for 9 s, in the 0.75 virtual seconds in which the rack was declared down. It looks like a loop in Ceph, but we have not traced it. Trace it first, since a loop that only simclock causes would be a bug.

## Wrong guesses

- We took "data moves" to last from when the rack's OSDs are out until Ceph reports health. That gave a slowdown of 2.0, and missed most of the data. The monitor gave up nine OSDs at one tick and three at the next, 5 s later. Each burst then took under
  a second, and the report of health came 10 s after the last. So `out_s` now ends at the first OSD, and the benchmark finds the bursts by their packets. The run above was made before that change, and its 10.9 is worked out from the monitor's log and its progress.
- We expected the repair to raise the median. It fell, most likely because a client's first request to each OSD opens a connection, and in the first 10 s that is most requests. A longer `vars.calm` would show it; we did not try one.
