# A process guest's journal had no place on the disk

**Found by** a tester of real stores, and a reader of the known issues.

**How it showed.** A synced append on `like: hdd` took 8.5 ms, against 31 ms in a VM. The sync of an unchanged folder took 8 ms, against
none. And a stalled disk held up no writer that never synced.

**Cause.** A commit was only a flush, even an empty one, and nothing but a sync made one.

**Fix.** On a disk with a `seek`, a commit with anything in it writes a page at the journal's place, so the head goes there and back. A
folder's sync with nothing to commit returns at once. `UnaskedCommits` writes a transaction that has waited for 5 s, and those who change
its files wait for that write. It makes nothing durable, since a guest is promised to lose all that it has not synced.

**Not taken.** A request for every commit on every disk would change what `disk.fsync` means, and the digest of every store.

**Test.** `files/test_sync_times_beside_linux.py`.

**Cost.** Digests change on disks with a `seek`, for syncs of unchanged folders, and where a program uses the disk or changes a file
just as an unasked commit is written.
