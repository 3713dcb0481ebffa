# Making a checkpoint cheap enough to take every few seconds

This is work on top of 0.3.0 that was shelved. Its code is in commit 56b99585, and "kept" means kept there.

## Problem
Checkpoints cost corvid-wan 10% of its time although they came 10 to 19 s apart, and a crash cost 21 s. Only a cheaper
checkpoint could mend both. In a profile of one on a busy machine, about 4.4 s of CPU time went as follows: zstd 2.0 s,
the agents' copying 0.8 s, hashing 0.5 s, the index 0.4 s, and recalling lent buffers 0.3 s. The last walked the whole pool
once for each guest, and now closes the pool's gaps first.

## What to compress, and with what
We dumped a 40th of Corvid's guests at checkpoints 1.5 to 1.7 virtual seconds apart, and tried codecs on the dumps.
Figures are scaled to the whole run: megabytes, and CPU seconds to compress them.

| what is stored | plain | zstd -1 | zstd -5 | LZ4 |
| --- | --- | --- | --- | --- |
| Everything | 5,824 | 618; 8.5 s | 922; 7.4 s | 918; 4.2 s |
| Changed pages | 2,470 | 252; 3.1 s | 361; 2.6 s | 363; 1.9 s |
| The same, less lines of zeros | 1,651 | 247; 2.9 s | 355; 2.5 s | 355; 1.7 s |
| Lines of 128 bytes that differ from the last checkpoint | 783 | 126; 1.4 s | 175; 1.2 s | 178; 0.95 s |
| The same, from three checkpoints back | 955 | 156; 1.4 s | 217; 1.1 s | 219; 0.85 s |
| Lines of 64 bytes, from three back | 815 | 140; 1.3 s | 193; 1.0 s | 195; 0.79 s |
| Lines of 256 bytes, from three back | 1,103 | 173; 1.6 s | 242; 1.2 s | 244; 0.97 s |

We had guessed that data which shrinks tenfold is mostly zeros, and that leaving them out would be enough. It saves a tenth.

The same lines change again and again, so a difference from an old copy is little longer than one from the last. That
spared us chains: a page is a base and at most one patch, and a restore reads two chunks. Finding the lines needs either a
copy of the base, which doubles memory, or hashes. Lines of 128 bytes take half the hashes that 64 do, for a tenth more
compressing. A patch carries half of its page's hash, so a wrong one fails a restore rather than change a guest.

Patches and whole pages go into different packs. Together, each pack would be mostly dead by the next checkpoint, and its
bases would be written again.

LZ4 leaves 45% more bytes than zstd -1. On eight real hosts, zstd at level 1 lost 120 to 250 ms to each checkpoint and LZ4
180 to 350 ms, which the runs' own spread cannot tell apart. We kept LZ4 for first checkpoints and restores, which handle
all the state, and for workers that never wait.

## Writing while the workers wait
Workers that keep step wait for a third of their time or more. So new chunks are only copied to a spool while the clock
stands still, and are compressed later, 64 KB at a time, in place of waiting. No thread was added: one would take the core
of a worker that all the others then wait for.

On one busy machine the mean standstill fell from 67 to 87 ms to 36 to 76, for the first seven after the first. On real hosts
it got worse. Their hypervisor takes free
huge pages back after 2 s, and each then costs 3 ms to touch again, which is more than compressing it. Zeroing fresh pages was
62% of a first checkpoint there.

| longest standstill of 32 workers, ms | first | later |
| --- | --- | --- |
| No spool | 260 to 390 | 96 to 140 |
| A fresh spool each time | 450 to 560 | 130 to 170 |
| The same two on 24 workers: no spool | 400 | 180 to 240 |
| A spool that is kept, and none for the first | 360 to 480 | 200 to 310 as it is first filled, then about 105 |

It is kept with `MADV_FREE`, so Linux may take it back, but it counts as resident until then: about 30 to 40 MB a worker
for Corvid. One new risk came with it: a guest that computes for minutes can keep its worker from finishing a checkpoint.
Ctrl-C now stops waiting for that after 5 s.

## Copying
Capping each connection at 15 MB/s made the copy nearly free, but doubled the time until a checkpoint counts, which a crash
loses, and no one cap suits every network. Sending at idle priority changed nothing that we could measure, and would starve
on a busy machine. Both were trials on real hosts, and neither was committed. On a machine with many cores, copying now uses
up to 16 threads: while it takes any worker's core all of them wait, so it had better be brief.

## Large heaps
[Write protection](checkpoints-of-what-changed.md#finding-changes-hashing-or-protection) is now used, for mappings that hold
16 MiB or more. Corvid's are smaller, and change too much to gain. We had feared a missed change. The worker takes a page for
unchanged only if Linux says that its mapping is still watched and that it has not been written, and only if it read that very
address at the last checkpoint. A mapping that is replaced or moved is no longer watched.

A mapping's first and last page are left unwatched, or Linux could not join later growth to it, and a worker would slowly run
out of mappings. That split caused the one fault that we know of: Linux moves the first part of such a mapping and refuses the
second, so `realloc` of a large block ended the worker. Our test had moved only pieces from the middle. A range is now
unwatched before it is moved.

`benchmarks/checkpoints.py`, on a heap of 1,258 MB of random bytes, with 8 bytes changing in each busy page:

| pages changed | MB written, each copy | before | peak disk / heap | before |
| --- | --- | --- | --- | --- |
| 1% | 0.44 | 12.6 | 2.03 | 2.06 |
| 10% | 4.3 | 126 | 2.23 | 2.5 |

## Moving old chunks
After a new plan, each worker uses only part of the packs that it restored from. They all looked half empty, and one checkpoint
of corvid-store rewrote 2 GB on each host. A checkpoint now moves no more than has died since the last, and a 20th of the state.
Our first version counted moved chunks as dead, so each checkpoint allowed the next one more.

## The pace
The old pace charged 5 ns for each byte that a host wrote, as if one core did it all, and that guess was most of the 10 to 19 s.
It now divides by the host's workers. It also waited twenty times the cost of the last checkpoint, so one dear one made a long
gap. It now keeps a balance, and holds all checkpoints so far to a 15th of the time so far. With a rule of 16 times the
cheaper of the last two, filling the spool for the first time made a gap of over 5 s, and a silent host cost 9.4 and 10.1 s.

The first checkpoint compresses everything, and costs 0.5 to 1 s. Taking it during start-up would make the loaded phase look
better and the run longer, so we did not.

## Where it stands
On eight real four-core hosts, with checkpoints 4 s apart, each after the first lost the run 80 to 400 ms, about 200 as a rule:
5% of its time. The first lost 0.5 to 1 s. So ten loaded seconds, which have three or four, cost 8 to 12%, and miss the 7%. These
are measured within each run, against its speed between checkpoints, since whole runs without any differed by a fifth.

The last changes, which are the balance, the 3.5 s and no early checkpoint during a repeat, were never timed on real hosts. On
one busy machine with four hosts, a host that was stopped as it wrote its third checkpoint then cost 7.0 and 7.6 s, and one that
was killed 7.5 s. The very worst moment is about 0.3 s later, just before the copy is whole.

## On a quiet machine
Ten loaded seconds of corvid-wan on 32 threads then had slowdowns of 1.26, 1.32 and 1.21, against 1.11, 1.09 and 1.19 with no
checkpoints. Release 0.2.0, which checkpoints far less often, had 1.01, 1.11 and 1.01. So the early first checkpoint is over half of what
we lose to that release. Putting it off until it costs a 15th of the time so far would win that back in a run of this length, and
nothing in a long one. But a crash in the first 15 s would then cost about twice as much, so we left it early.

## A pack that was spoilt before anyone had summed it
The agent took a pack's checksum by reading it back. A fault test damaged one in between, so both copies were faithful copies of
the damage, the checkpoint before was removed, and the run could never recover. Writing in spare time had widened that gap. The
worker now sums the bytes as it writes them, and the agent only checks the file against that. Having the agent check each frame
against the pack's own table would have meant a second reading, and the agent knowing the format.
