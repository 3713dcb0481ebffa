# A disk that takes time

## The problem
The disk had a bandwidth and a flush time, and charged only syncs and direct transfers. Buffered writes ran at 1,000 GB/s,
a read after a power loss took 0.6 µs, and 32 threads synced 32 times as often as one. A storage service's latency curve
cannot be right on that.

## Bytes and time are kept apart
The contents of files already live in host files. We left them there, and added a model that only counts pages: which are
cached, dirty, written and allocated. Bytes move at once, and the call then waits for the time that the model gives. So no
mistake in the model can corrupt a file, and a checkpoint grows by the tables alone.

Each file has its own stretch of page numbers, and each table serves the whole disk. A first sketch gave every file its own
tables. By their sizes that is about 520 bytes for a small file, against about 180 for shared ones. We did not build it.
The cache keeps two bits a page in groups of 64, and evicts by second chance, page by page. Evicting whole groups by age is
simpler, but would let one hot page pin or lose 63 others, which is just what a skewed key distribution does.

## The answer's time is known at submission
An event for each request in a real queue would let a change of settings reach requests that are waiting. It also costs
two timers a request. We compute the answer's time as the request joins, as the network's ports do. The fault of that is
that one large sync would hold the disk for a second, and a log's small sync would wait behind all of it. So work is
submitted a millisecond at a time. A small sync beside one of 50 MB takes under 10 ms, with 2 ms flushes.

## What `fsync` means
Adding the write's latency to the flush is what a device does: 284 µs at the defaults. But users will measure a small
write and `fdatasync` with fio and type that figure in, and scenarios that say `fsync: 5ms` mean 5 ms. So the flush overlaps
the latency. A VM cannot do that, since ext4 waits for the write first, and it syncs 3,500 times a second where a process
guest syncs 4,900 times.

Flushes go one at a time, and each serves all the syncs that were ready. Many threads then fall into two alternating
groups, and 32 sync 16 times as often as one. We had not seen that on a real kernel when we chose it. Linux in a VM, on the
same queue, gives 19 times.

## Warm at the start
Starting cold would add disk time to every run's start-up, and table entries for every library to each of 600 guests. Labs
measure machines that have been running, so files start cached, and the host's installed files have no entries at all
until a power loss or `fadvise` makes that matter.

## Mappings
Faults on mapped pages are the host's, and we do not see them. The store watch could be widened to loads, but its
stretches depend on the host's limit on mappings and are rebuilt after a restore, so its faults do not repeat. Charging
nothing would make every mapped database restart in no time. We read the mapped range at `mmap`. That is exact for etcd,
which asks for it, and too slow for a program that maps much and touches little, so installed programs and libraries are
left out.

## VMs
The VM's driver had its own copy of the arithmetic, and answered one request at a time. It now asks the worker, which uses
the same class as for process guests, and completes requests from timers. That also gave us a referee: Linux's own page
cache and read-ahead, over the same queue. Random reads, direct transfers and cold reads agree with process guests within 2%.
Buffered writes of 1 GiB are 17% slower in the VM on the fast disk, and 2% on the slow one.
