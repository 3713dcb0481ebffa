# A thread paid for other work's cache misses

**How it showed.** 3 ms of arithmetic took 1,253 ms beside a walk along a list, and a `memset` took 3.4 s after one. One
Python loop cost from 1 to 5 ms, by what ran before it. Misses between short computations were charged a tenth.

**Cause.** One correction served a whole address space, and multiplied strings' lengths too. It was sampled every 8 ms, so it
lagged. Samples that agreed reset it, which threw away the rare ones that held the misses. Pages that were touched before a
sleep were charged after it.

**Fix.** Each thread has its own correction. Strings' lengths are left out of it, and long strings run in pieces. Samples
come every 2 ms, and also where work is likely to change: on entering or leaving a tight loop, and early in a long
computation. No reset happens while spikes keep coming. After a long wait, up to 1 ms for pages counts as paid during it.

Tight loops that are far dearer than the rest are [charged apart](bug-short-spells-of-misses-were-free.md).

**Test.** `tests/e2e/test_prices_add_up.py` and `tests/conformance/machine/long_strings.c`.
`test_a_cpu_is_slow_for_a_while`'s loop took 0.88 to 0.97 ms over 30 seeds and environments.

**Tries and wrong guesses.** With stops every 50 µs, half of a walk of a million steps was over before it was noticed. Even
gaps between samples met a periodic loop at the same point each time, and saw none of its misses, so the gaps are scattered.
Charging a start for each piece of a string made a `memset` four times dearer after a walk.

A plain average for work that keeps changing overcharged some mixtures fivefold, and was taken out. Instead, a steep drop of the
correction ends at the next call unless a regular sample bears it out.

**Cost.** Four to eight times as many samples, a stop every 10 µs, and about 40 KB for each thread that computes. Every
modelled digest changes. A change of work is still seen about 30 µs late.

**Tries at breaking it.** Go, Java, node, Python and bash, on one core and on four, and the examples of etcd, PostgreSQL, Redis Cluster and ZooKeeper, each
gave one digest on one host, on three, and across a crash. So the samples repeat. Whether their prices are right was not tried further.

`test_a_short_loop_has_one_price_for_any_seed_and_environment` came to 1.23 to 1.26 over 16 draws, against its limit of 1.25. We suspected pages' debts, and then
the old correction. But the first of its three `sum(range(…))` really is more work: natively it takes 1.25 times as long, as one variable is not yet in Python's pools.
The loop now allocates nothing. It comes to 1.04 to 1.08, and the limit is 1.2.
