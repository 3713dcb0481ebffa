# Files by content

## The problem

The scenario's files were strings inside the run's setup, which was encoded, compressed, sealed, sent, decoded and unpacked
whole. The files that guests left were copied into the records, guest by guest, and so into two logs, a tape and `guests/`.
Every checkpoint read and compressed every live file.

Medians of three alternated runs of `benchmarks/large_files.py`, on a machine with a load of 50 to 130:

| Case | 0.2.0 | Now |
| --- | --- | --- |
| Send 500 MB, read and remove it | 8.1 s, 2,569 MB of memory | 1.0 s, 19 MB |
| Send 500 MB and leave it | 10.2 s, 3,000 MB of disk | 1.2 s, 1,502 MB |
| 600 guests leave 2 MB unchanged | 3.8 s, 4,812 MB of disk | 0.7 s, 11 MB |
| 200 guests write the same 2 MB | 4.1 s, 1,607 MB of disk | 3.9 s, 20 MB |
| Between checkpoints asked for every 100 ms, with a live file of 500 MB | 1.52 s | 0.10 s |
| Resuming that, until more is saved | 2.0 s | 0.7 s |

One run sent 10.5 GB to one host, whose guest read it through a pipe: 41 s, and 50 MB in the largest process.

## The name is made of block sums

A plain hash of the bytes was the obvious name. It would have made every worker read a 10 GB file before its first use, in every
epoch, to get [the sums that it checks blocks against](checking-what-guests-read.md), and a sparse terabyte would have had to be hashed
in full. So the name is a hash of the sums that are not zero. A host keeps the sums at the end of the file, a worker checks them against the name, and
no agent ever has to read the file again. A worker that finds damage empties the file, which every run that shares it can see from its size.

## No collector

We first sketched one folder for each agent, with counts or a sweep to remove what no run needs. Hard links do that already: each
run's folder has its own name for the file, and a new run looks in the other runs' folders. Nothing can be left half cleaned.

This is a second store beside that of checkpoints. Chunks in compressed packs suit memory, which is written often and read seldom.
These files are written once and read at random by running guests, so they stay plain.

Local runs of a study each have their own agents. Looking in the sibling folders was not enough: the test found two copies,
because runs start together. The first now puts the files in place under a lock.

## What guests leave

Recording equal files once for each tape would still have cost 2 MB, three times over, for each of 32 workers. So a file of the scenario is
only named. The price is that `records/` alone cannot rebuild it; `verify` can still check it, and `collect` fetches it.

Six hundred real copies in `guests/` are 1.2 GB, and ext4 has no clones. Symbolic links would break when a folder is copied, and
would say that the guest left a link. Hard links keep every reader working, but an edit in place changes them all. So they are
read-only, and used only where copies would take more than 8 MiB. Checking by content id also closed a gap: `verify` had never
looked at what the records held as holes.

## Left as it is

The coordinator sends to every host itself, so its uplink limits a large file on many hosts. A mapped live file has no sums, so a
checkpoint reads all of it, though it stores only what changed. Files that guests wrote alike on different workers are in each worker's tape.
