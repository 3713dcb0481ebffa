# Locks did not reach other machines, and their errors passed for success

**How it showed.** On two mounts of one NFS 4.2 export, `status` called a live run interrupted and advised `resume`, which ended both. Two
agents took one data folder. A study's runs failed now and then with `cannot rename inputs.json.partial`.

**Cause.** Every lock was a `flock` on a folder, or on a file that was open for reading. NFS keeps the first to one client, and refuses the second
with `EBADF`. Any error but `EWOULDBLOCK` counted as success.

**Fix.** `FolderLock` takes an open-file lock on a file that is open for writing, and throws on any error that does not mean "held".

| option | why not, or why |
| --- | --- |
| Lock `summary.json` or `study.json` | They are replaced by rename, so a lock would stay on the old file. Turns at `study.json` had that flaw. |
| `flock` on a file `.lock` | A copy made with `cp -al` shares the file, so it would look live for as long as the original ran. |
| A lock file named after the folder's inode | Each crash and each copy would leave another name. |
| **One byte of `.lock`, at the folder's inode number** | A copy locks another byte. NFS gives every client the server's inode numbers. |

A holder that made the file removes it before it lets go, so a refused command changes nothing. Whoever gets a lock therefore opens the name again, and starts
over if that is another file. An agent locks the mark beside its `runs`, which stays, so that a disk with no inodes left does not keep it from
starting. The `flock` on the folder stays as well: it costs nothing, and no `rm` can undo it.

**Tests.** `results/test_locks.py`, with a preloaded library that has NFS's rules. It holds one writer at its rename until another has either
passed it or been refused the lock, so the race has one order. No real NFS mount was tried with the fix.
