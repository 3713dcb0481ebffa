# Counting the pages that a guest touches

## Problem
Touching 1 GiB takes Linux 400 ms, nearly all of it in faults, and took a guest none. Resident sizes were an eighth of what
was mapped, and nothing limited a guest. All three need the set of pages that a process has written to. The host handles
those faults unseen, and what it knows differs with huge pages, with moves between host processes and with checkpoints,
which drop pages of zeros. The set must still be the same everywhere, and cost a steady server almost nothing.

## Ways of finding out
`benchmarks/machine/first_touches.c` writes a zero to each of 16,384 pages, on a busy machine:

| Way | ns a page | Found | Otherwise |
| --- | --- | --- | --- |
| Not at all | 1,723 | | |
| Write-protect, and trap each | 6,831 | All | Scattered touches use up the host's 65,530 mappings |
| userfaultfd, with `SIGBUS` | 6,089 | All | Containers often forbid it, and no fallback could give the same instants |
| Look for pages that are not all zeros | 1,976 | None | Needs nothing from the host, but `bytearray(n)` is never killed |
| Read the host's page tables afterwards | 1,796 | All | Does not tell when |

The traps give the exact instant and cost nothing in a steady state, but make every start-up's faults 3.5 times dearer. We
took the page tables, and made them repeat:
- Guests' memory is marked `MADV_NOHUGEPAGE`.
- Reads are left out. `PAGEMAP_SCAN` marks the zero page; before Linux 6.7, it is the page that is never exclusive.
  Fault-around maps only files' pages, which are not counted. Nor is a file's code, which we rewrite at times of our own.
- The record is in the arena and only grows by a count. A checkpoint keeps a written page of zeros that is not yet in it as
  a blank, which the restore writes again. It also never shares such a page among forks, so that it stays exclusive.

We first meant to scan into a hidden set before each checkpoint. The arena is saved before the processes are visited, so
blanks were simpler.

Blanks were at first lost when a process that forks often moved out of its worker. The space was already bound to its new,
empty host process, so that was the one scanned. Moves come at times that a restore changes, and so one page of zeros changed
a digest. It took the audit's random memory churn about 700 trials to show it.

## When to look
The plan was to look at every call, and skip the scan if the host's count of faults had not moved. Asking for that count takes
650 ns, where a whole call takes us 143. It also covers the whole worker, so one growing guest would set off scans in forty.
It remains only as a hint before whole scans.

So the schedule is the guest's own. Its interval grows with what a scan would cost (regions and runs of pages), shrinks with
pages found, and doubles while nothing is. That alone would miss a program that maps, touches and reads its clock within one
interval, so a new mapping is watched by itself for a while. Redis reads its own size ten times a second, so questions back off too.

Charging a count's pages at once would put a millisecond of faults on one request. They are paid over as much CPU time as
they took to gather, which for one long `memset` is at once.

With 20 Redis pairs in one worker, filling and then reading 20,000 keys each, scans took 0.6% of samples under `free`
and 0.4% under `modelled`.

## Not done
- Copies on write after a fork. Whether a page is still shared depends on how the host process was made, and hashing 1 GiB at
  each fork would cost more than the fork. So a Redis that saves in the background needs no more memory than before.
- Shared memory, whose pages come by fault-around. Counting a segment's whole size would kill a PostgreSQL that Linux lets live.
- Before Linux 6.7 a scan reads 8 bytes for each page, touched or not: 0.4 ms for each GiB that is writable and untouched.
  Reservations with no access, as the JVM's and Go's are, cost nothing. `mincore` would be quicker, but misses swapped pages.
