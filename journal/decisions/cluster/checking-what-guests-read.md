# Checking what guests read

## The problem

Release 0.2.0 completed, with `verify` passing, on three kinds of wrong input. A host's file that was overwritten in
mid-run reached guests in both versions, since the agent took one checksum when a path was first opened. Hosts could differ
in which files exist, since only opened files were compared. And four bytes written into a guest's live file in `scratch/`
came out in its results. We had argued that live files need no checksums because memory has none, but the failure model
lets a disk corrupt data and trusts memory.

## Times or checksums

The cheap check is a file's `ctime`, which `utimes` cannot put back. We rejected it without building it, by our own
model: a failing disk moves no time, and neither does a store through a mapping that is already dirty. The test for this
uses the latter. So each 4 KiB has an XXH3 sum in memory, and every read is checked. The sum of zeros is defined as 0,
so holes cost nothing, and the sums replace `SEEK_DATA`, which would have believed a hole that a fault had punched.

A read or write of part of a block needs the whole block. Such blocks go into a cache of 32 that is keyed by the sum, so
it needs no invalidation among a worker's host processes. We expected small reads to be the worst loss, and they became
the one gain, since most no longer reach the host.

The sums also say which blocks have changed since a checkpoint, and which are equal. That is why we took blocks over one
running checksum for each file, which would have been enough for logs.

## Mappings

A mapping shows a change at once, with no call in which to check it. Checking at unmap or at each checkpoint cannot tell a
guest's own stores from damage, and is too late for what was sent meanwhile. So a mapped file lives in a memfd: a guest's own
file moves there, checked on the way, and a host's file is copied there and sealed. The price is memory. Workers share one
copy through `/proc/PID/fd`, or 32 workers would hold 32 JVMs. They first found it by a symbolic link in `scratch/`, until the
checker's power loss followed one and tried to truncate a process's open file. The path is now the text of a plain file.

A memfd cannot be reopened by name. Our first version ("Check all that guests read from their host's disk, and log what they
are told of its files") ended the worker when descriptors ran out, and failed the test that maps 500 segments under a limit
of 320. Falling back to the disk would have reopened the hole, so idle processes now hold the surplus.

## Where the answers go

They used to travel as a notice, with programs' checksums kept in the checkpoint's manifest. A crash lost whatever was
opened after the checkpoint, and the manifest is rewritten with every vote. They are now frames of the log: saved
exactly when the records that they affect are, and read again by any `resume`, with no new message.

Only programs and libraries are still checked before a host is given guests. Checking data files there too would let a run
survive more, but would turn away every host that lacks a data set which only one pinned guest reads.
Workers are told those checksums instead. We had left that out, and a test with three hosts showed why it is needed: in about
half its runs a guest on a healthy host recorded the effects of the changed file before the log that named it was read.

A difference in a data file was a warning, for the sake of Python's bytecode. It now fails the run. Bytecode is summed as guests see it,
with its source's time replaced, which removes the usual difference.

## VMs

User-mode Linux's hostfs called the host directly. It could have reported what it read, but asking the worker is less code and
leaves one place that knows what a guest may see. Its disk stays a file that the kernel reads itself, and it sends the sum of each sector.

## The cost

CPU seconds of whole runs from `benchmarks/machine/file_costs.py`: medians of three, both builds at once on one core of a
busy machine. The last column is the first version, whose hash used SSE2, as a ratio in its own such run.

| Case | 0.2.0 | Now | Ratio | With SSE2 |
| --- | --- | --- | --- | --- |
| Start a shell | 0.047 | 0.052 | 1.11 | 1.16 |
| Start Python | 0.163 | 0.212 | 1.30 | 1.27 |
| Copy 512 MiB by 64 KiB | 0.247 | 0.280 | 1.13 | 1.45 |
| Copy 512 MiB by 1,000 bytes | 1.44 | 1.31 | 0.91 | 0.96 |
| Read 2 GiB by 64 KiB | 0.387 | 0.477 | 1.23 | 1.52 |
| Read 256 MiB by 100 bytes | 3.17 | 1.31 | 0.41 | 0.42 |
| Read a host's file 200 times | 0.605 | 0.693 | 1.15 | 1.18 |
| Map 256 MiB that was written | 0.805 | 1.31 | 1.63 | 1.91 |
| SQLite, 200,000 rows | 3.42 | 4.04 | 1.18 | 1.23 |
| VM: start Python | 0.617 | 0.663 | 1.07 | |
| VM: write 256 MiB | 1.01 | 1.10 | 1.08 | 1.02 |

The two builds differ in other ways too, so not all of each ratio is the checks'.
