# A sent folder displaced a mount

**How it showed.** A folder under `files` had a volume or a disk at or below its path. A process guest lost all that it had synced there at the next `kill`, and a VM with no image failed to boot.

**Found by:** a tester of guests (model-run).

**Cause.** The sent folder replaced the mount point's entry, and the next boot laid the empty mount over it. A VM's init tried to remove the mount point.

**Fix.** In [the layout](../../decisions/files/one-layout.md), sent files go into the area that holds them, before inner areas are mounted. A sent file where a mount needs a folder is refused. A VM
with an image may now have `files` on a further disk.

**Tests.** `test_drawn_layouts.py` and `test_a_sent_file_in_the_way_of_a_mount_is_refused`.

**Cost.** A mount with its own contents now hides its part of a sent folder in the first life too.
