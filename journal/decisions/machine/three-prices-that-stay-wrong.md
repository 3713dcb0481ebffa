# Three prices that stay wrong

Each is a known issue with an expected failure, and each had a new try that was not kept.

## Sampling more often

[Short spells of misses](../../bugs/machine/bug-short-spells-of-misses-were-free.md) and a short pipeline's time both suffer from too few samples. We guessed that the error would halve with four times as many, and that only wall time stood in the way.
A trial build shortened the gaps between samples and between spot checks, and raised their rations alike. The pipeline ran at six speeds.

| Samples | Its least work | Most over least, where 1.05 is wanted | CPU seconds | Cases of spells that fail, of four |
| --- | --- | --- | --- | --- |
| As many | 31.2 ms | 1.14 to 1.16 | 0.6 to 1.2 | 2 |
| 4 times | 32.0 ms | 1.11 | 0.6 to 0.7 | 1 |
| 16 times | 34.5 ms | 1.08 | 1.1 to 1.5 | 1 |
| 64 times | 35.8 ms | 1.08 to 1.14 | 1.8 to 2.0 | 1 |

The guess was wrong. The spread stops falling, and the price itself rises by 15%, so the estimate depends on how often it is taken. Every price would have to be fitted to a quiet machine again, and both bugs would remain.

The first row differs from the product by 2 units of work in each gap, and yet other cases failed in it than the two that are expected to. So chance decides which short spells are seen, even in the cases that pass.

## A clock read under `cpu: measured`

A read adds about 95 ns where its price is 25. A real burst follows a `getrusage`, and the empty burst that is subtracted follows a read of the CPU clock, which might leave the CPU warmer.
With both alike, a read added 85 to 147 ns in 15 runs, against 83 to 161 in five. So that is not the cause, as [drift was not](../../bugs/machine/bug-measured-charged-for-traps.md).
Only a read that does not leave the thread would avoid the exit. It would need `rdtsc`, which cannot be allowed to the vDSO and trapped in the program.

## Faults on a program's own pages

These [cannot be watched](../../bugs/files/bug-faults-on-mapped-files-were-nearly-free.md), so we looked at charging a share of a program's size when it is mapped. On Linux, just after each had started:

| | sleep | bash | sqlite3 | perl | python3 | gdb | node |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MiB mapped read-only | 2 | 3 | 5 | 7 | 8 | 78 | 88 |
| Share that was mapped in | 0.69 | 0.75 | 0.65 | 0.63 | 0.60 | 0.32 | 0.45 |

A half would be within a factor of 1.6 for all of these. It was not built: it charges a large program that ends at once for pages that it never used, and a first request down a cold path would still be free.
A real mend needs translations to touch their own code's page as they enter each 64 KiB, and a new price for `exec`.
