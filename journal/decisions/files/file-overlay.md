# A guest's file tree: an overlay with the host's metadata taken out

## The problem
1,200 guests load the same libraries, each must be free to write anywhere, and a checkpoint must be able to move a
guest to another machine. Two machines with the same packages, installed on different days, must give one digest. A
plain `stat` breaks that at once: inode numbers, times, folder sizes and directory order all differ, and the dynamic
loader alone keeps inode numbers in the guest's memory.

All timings here are from one core of a shared, virtualised AMD EPYC with ext4, under `run-guests`.

## What we chose
- Names and metadata are nodes in the guest's arena, loaded from the host one name at a time. Contents are the host's
  file until the first change, then a numbered scratch file. Renames and deletions never touch the host, so a deleted or
  moved file needs no special case in a checkpoint.
- A host file's inode number is a hash of its name and its folder's number. Counting numbers out would also repeat, but
  then a node could never be forgotten and loaded again.
- Nodes that were only looked at are dropped after every 256 loads or so. `find /usr` (197,400 names) left 99 MB in the
  arena without that, and 27 KB with it.
- Host descriptors sit in one cache for the worker, in memory that it shares with its host processes. A cache for each
  guest was the first thought, but 450 guests under a limit of 4,096 would get two descriptors each, too few for one
  database, and each would open libc for itself.
- There is no shared cache of look-ups. We expected to need one, but redis makes 391 calls of all kinds in its first
  second, and a million `stat` calls on a present file and a million on a missing one took 1.9 s, against 1.8 s natively.

## File times, and Python
Every host file shows one fixed time. Python checks a `.pyc` against its source's modification time, so that makes its
whole compiled library stale, in every guest.

| option | `python3 -c 'import asyncio, sqlite3, json, subprocess'` | one digest on every host |
| --- | --- | --- |
| A fixed time | 0.60 to 0.68 s, 3,217 calls, 153 KB of arena | yes |
| The host's times for `.py` files | not built | only for Debian's own packages: pip stamps files as it installs them |
| A fixed time, also written into the `.pyc` header as it is read | 0.17 to 0.19 s, 1,754 calls, 32 KB | yes |

We chose the last, though it puts one language's file format into the kernel. The header is changed only where it
matches the source on the host, so a stale file stays stale.

## Speed
Five loops, natively and as a guest, one run each:

| loop | native | guest |
| --- | --- | --- |
| Write 512 MiB, read it eight times, 1 MiB a call | 0.76 s | 0.89 s |
| 500,000 random 8 KiB reads and writes each | 3.45 s | 2.91 s |
| Make, read and delete 50,000 files of 5 KB | 3.01 s | 3.38 s |
| Two million `stat` calls | 1.82 s | 1.88 s |
| Two million appends of 100 bytes | 1.72 s | 2.57 s |

Bytes pass through a 64 KiB buffer on the stack, which we expected to show in the first row; it costs little beside the
host's own copy. The worst was the log, where every call paid for our kernel and the host's. Small writes that follow
one another are now gathered in one 16 KiB buffer for each guest. Over three alternating runs the loop took 1.6 to 1.8 s
natively, 2.4 to 2.9 s before ("Add examples: power loss, PostgreSQL and etcd"), and 0.49 to 0.58 s after.

## A leak that we nearly shipped
Exports and checkpoints first followed the host's `SEEK_DATA` and `SEEK_HOLE`, so their pieces depended on the host's
file system. They now use fixed 64 KiB chunks and leave out those that are all zeros.
