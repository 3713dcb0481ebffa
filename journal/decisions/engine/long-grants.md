# Long grants

## Problem

With 24 µs of lookahead, a grant that takes much longer than that stops every worker of the run. So a chore that is cheap on
average can set corvid-dc's speed.

## What we found

We profiled a Corvid of 180 guests on one core for 10 virtual seconds, beside release 0.2.0, both with flat costs. The machine
was busy, so these are shares of CPU time and not slowdowns. Each Redis reads `/proc/self/stat` ten times a second.

| Chore behind that read | Before | After |
| --- | --- | --- |
| Scanning the host's page tables, for the resident size | 1.5 s, of which 0.1 s in 0.2.0 | 0.45 s |
| Walking all mappings, for the virtual size | Up to 0.2 s, as in 0.2.0 | A running total |

The first figure includes checkpoints' own scans, and the second does not. Any one new page used to earn 16 more prompt scans,
and a server under load always has one. Now it takes growth by a sixteenth, or a large new mapping. Under `free` with no limit
on memory nothing is charged for pages, so the scans on a schedule went too.

Afterwards, of a million grants under `free`:

| CPU time of a grant | Grants | Share of their time |
| --- | --- | --- |
| Under 10 µs: mostly clients, and packets that wake nobody | 748,000 | 35% |
| 10 to 50 µs: mostly a server's request, from cold caches | 233,000 | 51% |
| 50 to 100 µs | 7,600 | 6% |
| Longer: four in ten have the four calls of that read | 3,100 | 8% |

We first left idle questions at one scan in 16, to keep sizes fresh, and thought that 2% of CPU time could not matter. On 32 quiet
threads corvid-dc was then 1.36 times as slow as in 0.2.0, and corvid-wan 1.17. The scans came to 0.8 CPU seconds for each
simulated second, and with 24 µs of lookahead nearly all of that stops every worker. Now a process that shows no growth is
scanned at its first 4 questions, the 16th, the 64th and every 256th.

## What we did not build

These are arguments, not measurements.

| Candidate | Why not |
| --- | --- |
| A busy guest sends nothing before its next step | A guest's next wake-up is already that step, and a round starts at the next event. |
| The kernel's cost of receiving and sending, as lookahead | An acknowledgement leaves at the instant that its segment arrives. Delaying it would change results, and under `free` there is no such cost. |
| Showing the clock before a grant's chores | Showing it before every event [gained nothing](waiting-for-each-other.md), and the chores are small beside a request. |
| Any core runs any of a pool's guests | It is the one that should pay, since the second row is the rest of the loss. It needs workers to share an address space, and the machine's switch, arenas and translations each assume one thread. It is still open. |
