# Short spells of misses were charged in part or not at all

**How it showed.** 100 requests that each took 500 steps through 128 MiB were charged 0.13 ms, and not 6.5. After six large copies, a walk
through memory stayed at 0.2 ns a step for millions of steps.

**Cause.** Such a spell is priced at 0.1 µs, and a sample comes once in a millisecond of priced work. The extra samples at a change of
work needed a long stretch with no call, and savings that other work might have spent.

**Fix.** `DearLoops` stops a thread about every 10 µs of corrected time, across calls, and looks only at where it is. A place is timed if it
has not been lately, and that ends after 64 instructions unless it is a tight loop. A stop in a loop that costs over twice the correction stands
for all the work since the last, and regular samples leave such loops out. The stops grow closer as those loops' share of the time grows.
Over 24 variants of the first case, batches after the first came to 3.9 ms or more, with means of 6.4 to 6.9. The first came to 2.8 or more.

**Test.** `tests/e2e/test_unpriced_work.py`.

**Tries and wrong guesses.**

- A cold miss at the start of a timing hid the next 384 instructions, so loops came out a quarter too cheap.
- Spreading every charge over the following work left a copy of 2 MiB at 6 ms a GiB, and slowed its neighbours. A spell that has been met is
  now followed closely. Those further stops stand for no work, or it would be counted twice.
- One debt for all loops was never paid while the thread went from a very dear loop to a slightly dear one.
- Two timings that met the ends of spells made a loop cheap for the next millisecond.

**Cost.** Up to twice the stops and timed instructions, and 4 KB for each thread that computes. Modelled digests change.

**Longer loops.** Loops of up to 256 instructions are now followed too, where it was 64. That alone changed nothing: a timing of such a loop meets 16 misses, too few for the
caches' model to see that the data cannot be held, and the next timing came a millisecond later. So one that has met several spans for the first time is now repeated at once.
With 80 or 180 other instructions in a round, a miss went from 10 ns to between 115 and 180. The simulated times of Python, Perl, node and xz moved by 3% or less.

**Still open.** Loops of over 256 instructions, or with a `rep` string, and spells of under about 25 rounds, are left to the samples. And a loop's first spells
pass before a check has met and timed one: at 2 µs a request, the first 70 requests were nearly free. Two cases of
`test_short_spells_of_misses_in_a_long_loop_take_time` are expected failures. Two mends were built and dropped:

- Following loops of up to 512 instructions. With 400 in a round, a miss was still 16 to 22 ns, and not 150, for the first 3,000 requests, and right only after them. A timing has room for three such rounds.
- Checking 32 times as often, always. The first ten requests' misses came to 66 ns each, where they were 9, and the later ones were right. But that is still under half, the long loop stayed
  cheap for 3,600 requests, and Python took 1.4 times the real time.

**Tries at breaking:** 20 random guests with walks, copies, clock reads, signals, forks and threads had no run with another result, under random grants, isolation, stepping and restores. Four
of them gave one digest on one host, on three and across a host's crash, and the same output beside a new neighbour, on a busy machine. The tests of prices passed with 12 other seeds
and environments. A walk after six copies of 64 MiB costs its full time from about 30,000 steps; shorter ones came to between nothing and 0.7 of it. A
[loop with a call](bug-misses-beside-a-call-were-free.md) broke it.
Of the 25 programs in `docs/accuracy.md`, these prices and those of streams and strings together moved the scattered loads from 0.47 of native to 0.65, and none of the
others by more than a sixth. The ratios there are the earlier ones, scaled by the guests' times then and now, since the machine was not quiet.

**Tries at breaking** the latest fix, by a tester of the fix, model-run: with longer loops followed, Java, Go and node gave digests that were the same on one host and on three, isolated, and with a host killed.

**A further attempt, without more sampling, failed.** The long loops have a second cause: the caches' model lets off a program's first 46 spans, and a timing of such a loop meets only three. These are
nanoseconds a miss in the first three of 20 batches, where about 150 is right, and the instructions that were observed in all:

| | 10 requests a batch, 80 in a round | 200 requests, 400 in a round | 200 requests, 1,000 in a round |
| --- | --- | --- | --- |
| As it is | 9, 134, 159; 133,000 | 16, 16, 18; 108,000 | 30, 30, 31; 271,000 |
| Showing the model the pointers in the registers at each spot check, which observes nothing | 9, 9, 9; 57,000 | 16, 16, 18; 108,000 | 30, 30, 31; 260,000 |
| Loops of up to 512, timed again after two new spans | 9, 92, 147; 135,000 | 39, 23, 114; 478,000 | 30, 30, 31; 297,000 |

The registers held an index and not a pointer, so they taught the model nothing, and the first case even lost its misses. The second mend ("Follow loops of up to 512 instructions, and doubt sooner") only moves the edge, at four times the sampling.
Nothing can help the first batch of ten: it is priced at about 25 µs, so fewer than one check meets the loop.
