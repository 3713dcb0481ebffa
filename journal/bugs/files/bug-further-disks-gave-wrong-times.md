# Further disks gave wrong times

One script of about 55 calls, and some short stories, ran in a process guest and in a VM, and the answers were compared. Arithmetic judged what both kinds share.
No wrong or lost byte was found. PostgreSQL with its WAL on a second, torn disk kept every confirmed row through four kills in both kinds, and so did etcd through two in a process guest.

| Symptom | Cause | Mended by |
| --- | --- | --- |
| `dd` wrote 20 MiB to a raw device of 20 MiB/s in no time, and read them back in no time. A VM took 1 s for each. | The last close only started the write-back, so the pages were still dirty when it dropped the clean ones. | The close waits for them, as a deletion does. My first fix missed the close at an exit, which a second comparison showed. |
| A flush of 100 ms that began under stalls of 99% took 10 s, though the stalls ended after 0.5 s. Both kinds agreed, since they share the queue. | A change of settings left a flush that had begun as it was. | Its remaining work goes through the new stalls, as a transfer's does. |
| A write of 9 MiB stayed whole in a `cache` of 1MiB, and was read back in a microsecond. | Dirty pages cannot be evicted, and the cache shrank only when a page came in. | It also shrinks when pages become clean. |
| `copy_file_range` went from one disk to another. | No check. | `EXDEV`, as on Linux. |
| An event that set `seek` made a process guest's disk rotational. BlueStore would then choose other settings at a restart. | It read the present settings. | It reads the guest's own, as a VM does. |

fio's `mmap` engine fails its own `verify` on a raw device, which looked like lost data. It fails at the same offset in a VM, so the process kernel is not the cause.

## Not mended

A cached read that takes more than one turn of the disk waits for the read-ahead beyond its end, up to 1 MiB, because that is submitted after the read's first turn.
A read of 4 MiB at 4 MiB/s took 1.25 s, and within 0.15 s of 1 s in a VM. A reader in sequence needs those bytes next, so its rate is right. The order is older than further disks, and a change would move the digests of all cold reads.
