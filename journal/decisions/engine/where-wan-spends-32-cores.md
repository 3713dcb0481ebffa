# Where corvid-wan spends 32 cores

## Problem
We wanted a fifth off corvid-wan's loaded slowdown, and got 2 to 3% of its CPU time. This is one profile of the whole machine during
0.8.0's loaded phase, at a slowdown of 1.25.

| part | share of 32 cores |
| --- | --- |
| The programs' own code | 23% |
| The guests' kernel, its loop and TCP | 21% |
| Spinning | 16% |
| Forwarding, rings and clocks | 14% |
| Prefetching | 7% |
| Idle, mostly because the hypervisor stopped one core for 40 ms in each second | 5% |
| Entering and leaving programs | 4% |
| The host's kernel; agents, the coordinator and strangers | 3% each |
| Checkpoints; records and the C library | 2% each |

## Measuring
One build cost from 10 to 17 µs a packet in consecutive runs on an otherwise idle virtual machine. So workers
[switched between variants](cost-of-a-packet.md) every 7 ms of virtual time, and timed their rounds. A variant that cannot be switched went to half
of the workers, and in the next run to the other half. Four full runs gave ±0.2% each. Figures marked * are from a quarter of the size, ±0.5%.

## Kept
| change | CPU time |
| --- | --- |
| A working set is fetched by an unrolled loop with no test in it | −0.8, −1.6, −1.9%* |
| A ring's writer claims its next four lines after each packet | −0.8, −0.9, −1.0, −1.1% |

## Gained too little
| tried | CPU time |
| --- | --- |
| "Skew the slots, so that copies of a program use all of the TLB" | 0. A pointer chase over 16 copies had fallen from 24 ns to 7, so we expected much. |
| "Learn a program's working set from whole wake-ups" | 0*. It may pay in corvid-dc, where a request takes several grants, and is untimed there. |
| A working set for each guest | −1.4%*, but its lessons added over a second to start-up |
| A working set with rarer lines too; with only the commonest | −0.3%; +0.9 to +2.4%* |
| Chains of ports in a tight loop, with one division | −0.4% |
| Shared ports run ahead in batches | +0.5% |
| The kernel's footprint as a flat list of lines, seldom renewed | −0.4% |
| A connection's memory fetched earlier; 12 lines of each object | 0; +0.3% |
| Programs' `lock` prefixes dropped | 0, although they drew 1.7% of the samples |
| Huge pages for the worker's heap; for guests | 0; −1.7%, which counting pages forbids |
| A private copy of the worker's code, asking for huge pages | +1.3%, probably since workers no longer share it in the caches |

## Moves between cores
Forty workers share 32 cores, and each changes core 350 times a second or more. A grant costs 22 µs in the first round after a move, and 8 once
a millisecond has passed, so moves take about a tenth of the CPU time. A line passes between two cores in 50 ns or in 240, and the hypervisor
changes which pairs are near within a second.

| tried | moves | wall time |
| --- | --- | --- |
| Waking a sleeper after five eighths of the lookahead, not two | −25% | +2 to +6% |
| A worker that is far ahead gives way before it must | +15 to +30% | −1 to +4% |
| "Keep a core for a lap while the awaited worker runs" | | Medians of −1, 0 and +2%* |
| The same, whatever that worker does | | +2, +8 and +12%*. On a crowded machine a like rule had seemed to gain 7%. |
| Handing a core to a worker whose lines prove to be near | | No clear change*: with eight cores there is seldom a choice |

## What is left
Workers of their own for the ring's ports, and near heirs, were built but not timed at full size. Sharing translations among workers
should gain about what the private copy of our code lost.
