# A kill emptied a copied folder

**How it showed.** A guest had two `copy` mounts on different disks. After a `kill`, one was empty. Emptying a further disk that held a copy was not refused, and lost it too.

**Found by:** a tester of guests (model-run).

**Cause.** The carrier called `syncfs` only for its last folder, and the refusal looked only at the first disk.

**Fix.** The carrier syncs each folder, and the refusal asks which disk holds the mount.

**Tests.** `test_every_copy_is_synced_and_only_its_disk_cannot_be_emptied` and `test_drawn_layouts.py`.

**Cost.** A guest with several copies waits for a sync of each, so its digest changes.
