# Writes never waited behind a sync

**How it showed.** Appends to a log that is synced each second, beside a large `dd conv=fsync`, spent 3 ms in `write`. In a VM they spent
1,278 ms. That is the well-known stall of Redis under `appendfsync everysec`.

**Wrong guess.** We expected a commit that waits for the large writer's open handle, with everyone else locked out of the journal. That
would give stalls of up to 8 MiB of the disk's time, 0.8 s here. We printed each stall instead: nearly all were 44 to 53 ms, two
requests of 256 KiB. On an idle disk with 8 ms of latency they were 1 to 8 ms. They came with a sync of any file that commits, and not
with `fdatasync` after overwrites.

**Cause.** While jbd2 writes a block to the journal, nobody may change it (`BH_Shadow`, in `do_get_write_access`). A write changes its
inode's block, for the times once in a tick, and for the size if it appends within a page that has its place.

**Fix.** `JournalWrites` knows when each commit's request is under way. `Volume::note_change`, which every change to a node passes, holds
the call until then if the node is in that commit. The call has its effect first and returns later. That covers writes, names and
attributes in one place, where waiting first would have needed a retry in each of twenty handlers.

The commit's request takes no bandwidth, and on an idle disk it overlaps the flush, so `disk.fsync` keeps its meaning. Behind other work it
takes a turn of its own. [Accuracy](../../../docs/accuracy.md#writes-beside-syncs) has the figures.

**Not modelled.** The guess above does happen, to files that are created beside a large sync. And Linux commits every 5 s unasked, which
costs a writer one stall each time even if nobody syncs.

**Test.** `files/test_ext4_beside_linux.py`: `test_writes_wait_behind_a_commit_about_as_long_as_on_linux`.
