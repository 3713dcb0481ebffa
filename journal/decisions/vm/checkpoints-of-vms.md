# Checkpoints of VMs

**VMs' further file systems, speeds, profiles, drift and short write-back were taken out before 0.16.0.** Commit 299ab9cb has the code. The checkpoints stay.

## The problem

A VM's checkpoint was every packet that it had received, and a restore ran it again from its first boot. A lost host or a move 113 s into a run stopped the clock for 40 s, and that grew without end.
Saved states and warm-ups refused VMs, the balancer had to price their past, and a VM's disk was a plain file of the host, outside the store of blocks.

A VM's state lay in four places: its memory file, the kernel's own variables, a traced host process for each program, and some twenty C++ objects in the worker.

## The worker's side

| Option | Outcome |
| --- | --- |
| Give each class a serializer | Not built. `Services`, `Timeline`, the samplers and the disk's queue were written for arenas, and each new field of theirs would have had to be remembered. |
| Put the objects in the slot's arena | Chosen. A handle of 160 lines enters the arena for each call. Six references into the scenario had to go. |

Further cards and `reseed` were added on the same day, and needed no code for checkpoints.

## The kernel's side

The first design was built for the kernel that traced its programs. It copied the kernel's variables into the memory file, kept the C library's out by the linker script, and on a restore made a process for each address space and mapped its pages again.
It had to save each VM's translations too, since a miss drew a random number and took guest memory. It gave equal digests at the first try.

The kernel was then changed to run inside its programs' processes. Its variables became part of the memory file, and translations became invisible. So the memory file is the whole state. The first design's kernel half never reached main, since what it patched had gone by then.

One rule carries both: whatever the host has beside that file must be a cache. Sharing programs' pages among VMs broke it within the hour, since [the kernel kept such a page's address while it slept](../../bugs/vm/bug-a-restored-vm-read-another-workers-page.md).

## What a state may know of the future

Init got every command at its boot, those of `exec` events too, so one more event moved its memory and changed the digest from time 0. Putting that in the outline's envelope would have kept saved states from their main use.
Init now reads a command when it starts it. It was also given the fault seed for its name server, which it now gets only if a lookup can fail. A quota and a name server still have to be known from the start.

## The disk

The worker now moves sectors between the VM's memory and a `BlockList`. The sums of each sector went, since the store checks its blocks. The log of unsynced writes shares blocks where it had copied bytes, or a raw disk that is never flushed would have filled the arena.

## The cost of a checkpoint

The time between checkpoints is 16 times their cost, and a lost host's work since the last is done again. So once restoring is quick, the cost of a checkpoint decides how long the clock stands still.

Four VMs ran Redis with an append-only file, each under `redis-benchmark`, on local hosts of one core, on a machine with a load of 50 to 80. After 619 s of wall time a host was killed, and the clock stood for 9.5 s.
Restoring all four took 0.2 to 0.3 s at any age. The rest was the 5 s of work since the last checkpoint, done again on fewer hosts. Each checkpoint had cost about 0.35 s.

A VM's page cache takes all of its memory in time, and little of it changes. The host cannot watch writes to it cheaply, since each of the VM's processes maps it apart and they come and go.
But Linux changes, maps or drops a page of a file only under that page's lock. So the kernel keeps a bit, outside the checkpoint, for each such page that nobody maps or holds, and clears it at an unlock.
The hook was put on unlocking, and not on dirtying, because `corrupt`, truncation and reads all change a page that stays clean. `SIMCLOCK_DOUBT_PAGES` checks the claim, and its test fails without the hook.

Four VMs on one core each cached a file of 440 MB, and then appended to another. In 45 s with a checkpoint every 2 s, checkpoints took 7.9 s before and 4.5 s after, in one pair of runs side by side.
About 3.9 s of both went to storing the files' pages once. A later checkpoint had stopped the clock for 0.3 to 0.5 s, and now no longer showed among lines of progress 0.1 s apart.

The run with Redis was then made again on five hosts, at a load of 118, so on about a quarter of each core. It ran for 624 s in five legs with `resume` between them.
A drain then stopped the clock for 3.0 s. The loss of a host with six of the eight guests stopped it for 6.7 s, and that of a host with all eight for 9.8 s.
A profile of such a restore was flat, and its largest part was the naming of the disks' blocks. No run was timed on a quiet machine or on real hosts.

Programs' own memory and mapped pages are still read at each checkpoint. Their dirty bits belong to the guest, which would see them being cleared.

## How it was tried

A temporary change to the handle saved, destroyed and restored each VM at drawn nanoseconds, for a third of the wall time. About 260 of the tests of VMs ran so beside an undisturbed twin, with 1,800 restores, and no digest differed.
That could not find the bug above, since it restored into the same worker. After the fix, VMs with Java, Node, etcd, gdb with a watchpoint, and 1,100 processes went through seven saved states in a row, on changing numbers of workers, and kept their digest.

corvid-vms ran with all 600 VMs, but with 60,000 keys and one second of 20 requests from each client. On four local hosts it lost one, was interrupted and resumed, and lost a VM's process. It had the digest of an undisturbed run on three.
That loss stopped the clock for 35 s, at a load of 115, where 8 s had passed since the last checkpoint and all guests went back. It was not traced. Restoring 40 idle VMs with Redis took 23 ms of CPU time for each.

## The kernel's new parts

FUSE, the NFS and CephFS clients, RBD, XFS, loop devices and device mapper make the kernel's file 11.1 MB where it had 8.3, and an idle VM 0.8 MB larger (17.4 against 16.6, before its page records were left unwritten).
Linux counts 2 MB more of slabs, but most of that is a pool of CephFS that is never touched. So starting them on first use was not built.

MooseFS, CephFS and RBD each kept `fio`'s checked blocks through a server's power loss, and NFS 3, 4.0, 4.1 and 4.2 mounted NFS-Ganesha in a process guest. Only MooseFS is in the tests.
Two things went wrong. The board took any block device under ext4 for one of its own, which a loop device is not. And `allnoconfig` forbids writing to a mounted device, so `mount -o loop` said that it was busy.

## Why corvid-vms takes 13 s to recover

We looked for a cheap gain in restoring, with a twentieth of corvid-vms on one core of a busy machine: 30 VMs and 30 clients, saved at 2.5 s and run on with `--from` under `perf`. Each figure is from one run.

| Step | Wall time for 30 VMs and their clients | Scaled to 600 on 32 cores |
| --- | --- | --- |
| Restoring | 1.6 s | 1 s |
| One checkpoint | 0.23 s | 0.15 s |
| One virtual second of load | 9.4 s | 5.9 s, where 7.8 was measured |

The largest part of a restore is the host's own work of giving pages to the memory file, at about 0.7 s, and decompressing takes 0.2 s. Nothing there would gain a second at the full size.
So by this estimate most of the 13.3 s is the repeated work since the last checkpoint, or a cost that only the full size has, such as 32 workers that all take fresh memory at once. The full size was not traced.
