# Making translated code, and translating, cheaper

## The problem

Translated code took 1.6 to 2.2 times as long as native code, and was 35 to 58% of every real store's time. A call and its return took 36 instructions for the guest's two, and 14 of those were two
tests of the budget. Translating was 8 to 11% of a start.

Figures are the worker's CPU time, on a virtualised AMD EPYC (family 26) at a load of 20 to 40. Builds ran at the same time on one core, with the native program beside them. Each is one run. Within a run
they compare to about 2%, but one build's ratio to native moved by a fifth from run to run. The programs format, hash and sort words.

## What each change gave

| Change | C | Go | Python | Java | Three ZooKeepers' start | Digests |
| --- | --- | --- | --- | --- | --- | --- |
| The count chooses the table, loops test with flags, and calls stop only when overdue (under `free`, whole command) | 0.83 | 0.89 | 0.93 | | | Change |
| rcx stays spilt, the count moves to r14, and any jump back tests with flags | 0.95 | 0.95 | 1.00 | 0.96 | 0.99 | Equal |
| Forms and blocks found with fewer misses; a call goes straight to its only callee | 1.00 | 0.99 | 0.99 | 0.95 | 0.98 | Equal |

The parts of each row were not timed apart. Nor was the `rdtsc` that is no longer decoded at each read.

**The count chooses the table.** Returns and indirect jumps already index a table by 16 bits. The index's upper bits now come from the count, by a `shrx` of the count by itself, whose low six bits are a
constant for that purpose. Once the budget is used up, the index is in the next table, whose entries all lead out. At a return that instruction replaces the one that gave the table's high address.

**Calls.** A call stores to the table of returns, and the next table is read-only, so a call is tested for nothing. But a fault costs microseconds, so the count is lowered by 1,024 cycles first, and a return or a loop nearly
always comes sooner. No test at all would have left a loop of calls unstoppable, and a deep descent late by milliseconds. With that allowance set to 0, all four programs kept their old digests, which checked the rest of the change.

**Flags.** [Clobbering dead flags showed in signal frames](../../bugs/machine/bug-translated-code-changed-flags.md). The test now comes just *before* an instruction that replaces every flag and cannot fault, so nothing can see them. A comparison with
memory is run twice, first to fault. If the budget is used up, a second translation of the rest of the block ends in the old, slower test. Our first version let a `rep` string follow the test. That adds to the count itself, and Go's digest showed it.

**Translating waits for memory.** We guessed that the assembler was the cost. It was 2.5% of a JVM's start, where finding instructions' forms was 8.3% and finding blocks 2.7%, since the guest empties the caches between any
two blocks. A block's forms are now fetched together, through four-byte slots, and blocks are indexed by address. Those two became 6.4% and 1.9%, so translating is about a quarter quicker and not several times.

## The limit

In a loop of small functions, a native call and return took 1.2 ns with the function's work, and ours 2.1. With no counting, no check of the return address and no saved register it was still 1.7.

| Not taken | Why |
| --- | --- |
| `jmp` in place of `call` and `ret` | 1.9 ns in that loop, but a server's returns would lose their predictor. Not built. |
| A table of returns by address, with no store at the call | A large program's sites would collide in 16 bits. Not built. |
| Inlining callees | By count, 15 instructions for 21, while flags and stops must stay exact. Not built. |
| Guessing the target of a library's stub | It needs its own test of the budget, and a second jump. Not built. |
| No `xgetbv` or `popf` in the switch | With samples logged, the whole switch is 2.3% of etcd, and a third of it is `wrfsbase`, which must stay. |
| Carrying out a compiler's store, and not opening its page | A JVM's start takes 12,000 signals and 22,000 `mprotect` calls. A patch is several stores, and so would be several signals. Not built. |
| Dropping one process's generated code alone | The store filled with the samples' departures, which are gone. Code now has 208 MiB of it. Not built. |

## Where that leaves it

With the same release's cheaper sampling, against native code, as medians of three or four runs and with their range:

| | C | Go | Python | Java | A JVM's start |
| --- | --- | --- | --- | --- | --- |
| 0.6.0 | 2.7 | 2.9 | 3.2 | 3.1 | About 3.6, from one pair with this build |
| Now | 1.60 (1.46 to 2.06) | 1.57 (1.46 to 1.73) | 1.93 (1.77 to 2.01) | 1.90 (1.63 to 2.10) | 2.5, in two runs |

Each program took 1 to 2 s natively, so starting counts. Our own instructions have about half of the samples in these programs' translations, and a quarter to two fifths in Redis, etcd and PostgreSQL.
