# One shared folder counted as two archives

**Found by** a tester of disks and room.

**How it showed.** `free` for one folder, on its file server and then on a client, made the hosts remove their logs.

**Cause.** A folder was known by its inode and birth time, and a client of NFS 3 or FUSE sees no birth time.

**Fix.** `free` stores a random id in `records/archive-id`. See [the decision](../../decisions/cluster/knowing-an-archive.md).

**Test.** `Age.OneFolderIsOneArchiveFromWhereverItIsSeen`.

**Cost.** A copy of an archive counts as a further one only once that file is removed from it. `free` says so.
