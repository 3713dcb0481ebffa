# A mount missed the disk around it

**How it showed.** A mount inside a further disk's folder lay on the guest's own disk, so that disk's speed and faults never reached it. A Compose volume at the disk's very path was refused if the
image had files there.

**Found by:** a tester of stores (model-run).

**Cause.** Only a bare volume took its file system from its folder.

**Fix.** In [the layout](../../decisions/files/one-layout.md) every mount lies on the innermost disk around it, and a disk may begin with a mount's contents.

**Tests.** `test_drawn_layouts.py`, and the tests of mounts and disks in `test_layouts.py`.

**Cost.** Such a mount is now emptied with that disk, and in a VM its first contents take room there.
