# Inlining the calls that are hot

## The problem

After [calls had been made cheaper](cheaper-translations.md), a computing guest still cost 1.8 to 2.05 times native for the whole command, and 67 to 86% of that was translated code. A call and its return
took 22 instructions, seven stores and two taken branches.

Figures are user CPU time for the whole command, on a virtualised AMD EPYC (family 26) at a load of 20 to 90. The builds ran at the same time on one core, and each figure is one run. That compares builds to a few
percent within a run, but a gain moved by up to 16 points between runs. It also overstates ratios to native.

## What a call's cost is made of

A small C program was compiled to assembly, and its calls and returns were replaced by each candidate. These are medians of three.

| Calls and returns | Times native |
| --- | --- |
| As they were | 1.51 |
| With no saving of rcx; no check of the address; no second store; no test of the budget | 1.41; 1.35; 1.46; 1.45 |
| With the check made by flags; with the stack pointer moved into the table for the `call` and `ret` | 1.49; 1.53 |
| Inlined, with no flags touched | 1.04 |
| Inlined, tested with flags that are about to die | 0.80 |

So no trimming would do much, and inlining would. Two more candidates, `jmp` for `ret` and a `push` from the table, took 2.4 to 2.9 times native. That says nothing of them, since both loaded eight bytes where four had just been stored.

## Which calls

| Rule | C | Go | Python | A small Corvid |
| --- | --- | --- | --- | --- |
| Every small callee in a renewed generation, to a depth of four | 0.93 | 0.97 | 0.95 | 1.00 |
| The same with larger callees, and a stopped thread keeps its frame | 0.88 | 0.97 | 1.00 | 1.03 |
| Only calls that threads have stopped at, with an early first renewal | 0.74, 0.90 | 0.94, 0.95 | 0.96, 0.97 | 1.01, 0.98 |
| That under `cpu: free` | 0.92 | 1.04 | 1.01 | |

We guessed that whatever runs after a renewal is hot. But Go's hottest call was then left out, probably by the limit on depth, and searching among the copies took 2.3% of its time. A computing thread is stopped every 15 µs or so,
often at a return, so the stops were a profile that we already had. Servers that mostly wait are seldom stopped, and get few copies. The first two rules were settings of the same code, and have no commit.

A copy checks its return address, so any copy is right for any thread, and no digest changes. Three things had to stay exact for that:

- An inlined call still faults if it is overdue, by a load from a page that cannot be read.
- An inlined return still writes to the stack. After a fork that takes a page, which has a price.
- Looking through a library's stub reads its pointer only from a page that the process has written.

## Huge pages for the translator

Its samples in a JVM's start fell on the first load from each table. With the forms, blocks and departures on huge pages, three ZooKeepers' start took 0.96 to 0.97 of the user time, and 0.98 to 0.99 with system time.
A worker that has translated enough takes up to 8 MB more.

## What is left

| Cost | Share | Finding |
| --- | --- | --- |
| Python's translations | 78% | Only about a quarter of the instructions that run are ours, so counts do not explain it. Aligning entries to 32 bytes gave 1.04. |
| Generated code | | It is not inlined, so Java gains nothing. A no-op guards many of its blocks, and the count is often in memory. |
| A JVM's start | | Translated code is 55%, translating 13%, checkpoints 5%, and `mprotect` 3%. |
| The agent and coordinator | 5%, and 0.12 s a run | Two fifths of the 5% is the runner's polling and its listing of `/proc`. The rest is mostly commits and progress, with no part over 0.2%. |
| The switch | 2% of Corvid | `wrfsbase` is 0.8% and `xgetbv` 0.7%. Translating `fs` as `gs` would end the first. Not built. |

## Against native execution

One C++ program calls small hot functions amid forks, signals, `longjmp`, exceptions, coroutines, changed return addresses, `dlclose` and patched code. Its checksums equalled
the native ones at `-O0` and `-O2`, position-independent or not. We did not count how many of its calls were inlined, and it is not among the tests.
