# Several disks, raw devices, seeks and stalls

## The problem
A guest had one disk with no seeks, behind a cache of 14 GiB. A disk made a thousand times slower left MooseFS's p99 at 0.48 ms and the digest unchanged, with no warning.
A hard disk's data sheet, of 150 IOPS and 200 MB/s, gave 39 MB/s in sequence. BlueStore could only be given a file.

## Merging
Three rules were weighed.

1. A request merges only with one that is still queued, as in Linux's scheduler. Our reads ahead are 128 KiB, and a reader with one request at a time would be held to 150 of them a second, which no hard disk is. Not built.
2. Every request in sequence is free of `iops`. This gave 185 MB/s for a write of 128 MiB with its sync. But an older test showed that `iops: 9`, as a fault, no longer slowed a sequence at all: 0.24 s, where it wants over 0.5.
   We had guessed that nobody would use `iops` that way.
3. The same, up to 2 MiB. Linux's 1280 KiB would hold 150 IOPS to 197 MB/s, below today's hard disks, and 2 MiB allows 315. This is the rule, and that test passes unchanged.

A flush ends a merge, so that a log's syncs each count, but it does not move the head: `fsync` already stands for the journal's seek.
With a turn of 1 ms, two readers of 1 MiB would pay a seek for each 256 KiB, so a turn is longer by two seeks.

## Stalls
They are a function of time and of a seed, and not of requests. An answer's time is still known at submission: the queue walks a copy of the generator over the work's length.
So no timer is needed, and an idle disk costs nothing.

## One cache for all disks
A cache for each disk is simpler, but twelve disks would then have twelve times the memory, or each a twelfth while the others idle. The cache already went by page numbers, so each disk got a stretch of the numbers.
The cache counts dirty pages by disk, and each disk writes back only its own. Linux also shares out the dirty limit by each disk's speed, which we do not.

## Whose deadline it is
A change of speed moves the deadlines that a queue has given, and those carried only the mark "the disk's". Matching them by their instants fails just where it matters, since two equal disks under a mirror give equal instants.
So each disk has a time base of its own. A call that faults on mappings of two disks keeps only the last one's.

## A raw device is a file
It is a regular file of fixed size that fills a drive whose journal stays empty. That brought undo logs, torn sectors, failed syncs, checkpoints and sparse storage with it.
All its pages count as holding data, since a real disk takes time to read blocks that were never written. So `corrupt` and a discard look at the bytes instead, and a discard of 4 TB costs only what was written.

## VMs
All of a VM's disks lie in one sparse file, so the sums of sectors and the kernel's one descriptor stay as they were. A VM's own disk keeps every write that it has completed, unless it tears.
A raw device must not, or a store that forgets its flush would pass in a VM and fail as a process guest. So its unflushed writes are undone.

`cache` is refused. A memory cgroup bounds the cache together with the processes' own pages, which is just what `cache` is meant to part.

## A fault that met no request
Rows of usage could tell this afterwards, but only to 100 ms. So the guest notes each event that makes a disk worse, and the first request of a kind that it slows.
An event that mends a disk needs no request, and a slow flush is not met by reads.

## Checks
`test_disk_models.py` runs fio in both kinds of guest against arithmetic, and all figures agree within 4%. `test_several_disks.py` puts about 50 questions to a raw device in each kind, with equal answers.
Four OSDs of Ceph ran on raw devices of 4 TB with torn writes. One was lost for good and another lost power and came back, and every object was read back.
