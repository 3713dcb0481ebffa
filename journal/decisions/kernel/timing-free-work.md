# Loops that time computing

## Problem

Every .NET program hung as it started. A profile showed it in `sched_getcpu`. The runtime compares the cost of that call
with the cost of a thread-local read, by doubling the repeats of each until they take over a microsecond. Computing takes
no virtual time, so the two clock reads around the work were always 25 ns apart.

## Options

| Option | Result |
| --- | --- |
| Charge time for `getcpu` | Not built: the second loop makes no call at all. |
| Make all reads cost 1 µs after a while | Not built: a busy program that reads the clock often would run 40 times slower in virtual time. |
| Every seventh read costs 1 µs, after 24 with no call | It still hung. Exactly a microsecond is not enough. |
| The same, with 1,025 ns | It ran, but `dotnet new` had a pause of 6.7 s, since each quick pair of reads doubles the work. |
| The same, after 16 reads | Chosen |

Creating, building and running a web project took 51 s with 24 quick reads, and 16 s with 16, on a busy machine.
Natively, creating and building it took 12 s of CPU time.

The period is odd because only the second read of a pair counts. The vDSO is unchanged: the kernel lowers the limit at
which a read stops, so a program that makes a call at least every 16 reads sees no difference. A busy wait now ends up to
1 µs late, where it was 25 ns.

## What it does not cure

`restic init` scales its key derivation until it takes half a second, and never ends. Syncthing hashes for a fixed time to
choose an implementation, and had not finished after 150 s. A read whose cost grew with the length of the run would shorten
the second, but would make a long busy wait end late in proportion. Both need `cpu: measured`.
