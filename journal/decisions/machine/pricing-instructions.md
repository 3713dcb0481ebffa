# From instructions to time

## The problem

A count of instructions is not a time. Python runs 3.4 times as many a second as deflate, and a load that misses every
cache takes 150 times as long as one that hits. The charge has to follow that, from nothing but the guest's own
execution, and cost almost nothing.

All ratios below are charged user time over native user time, from `benchmarks/accuracy/instructions.py`. Native times are
the least of ten runs on two quiet Zen 5 machines.

## Step 1: a price for each block

When a block is translated it gets the larger of its instructions' throughput and half its longest chain. That is free
at run time, and knows nothing of data.

## Step 2: a correction from samples

Now and then 1,536 instructions run one at a time through a model of an out-of-order core, with a predictor and caches. The
ratio of the model's time to the blocks' prices becomes the process's factor.

| | gzip | xz | BLAKE2 | Python | awk | g++ | chase, 16 KB | chase, 256 MB | qsort |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Blocks alone, four wide | 0.56 | 0.40 | 1.16 | 2.57 | 1.78 | 0.85 | 0.28 | 0.13 | 0.53 |
| With samples, four wide | 1.09 | 0.66 | 1.16 | 2.81 | 2.18 | 1.27 | 0.82 | 0.12 | 1.22 |
| Eight wide | 0.85 | 0.55 | 0.83 | 1.85 | 1.50 | 0.88 | 0.82 | 0.08 | 1.05 |
| Tight loops sampled at once | 0.85 | 0.55 | 0.83 | 1.85 | 1.50 | 0.88 | 0.82 | 0.93 | 1.05 |
| Two tables of branches | 0.89 | 0.56 | 0.83 | 1.68 | 1.42 | 0.88 | 0.82 | 0.93 | 1.09 |

Blocks alone spread over a factor of 20, and with samples over 3. Fifteen programs that we had not looked at then came
out between 0.53 (random increments of a large array) and 1.68 (`objdump`).

## What a sample cannot see, and what we did about it

One instruction in 20,000 is sampled, so a faithful cache or predictor would always be cold and would always miss.

- **Caches hold large pieces.** The second level has 512 pages and the last 512 spans of 64 KiB, which a few samples can
  fill. A piece that is merely new costs nothing: only one that finds its set full is a miss.
- **A third of each sample only warms.** Otherwise the first touch of each stream would be a miss to memory, which costs
  as much as the whole sample.
- **A branch is mispredicted if it disagrees with its own past,** on the same path of 16 branches. With 8, Python went
  from 1.85 to 2.31 and awk from 1.50 to 2.31: interpreters need long histories. But xz's random branches never repeat a
  path of 16, so on a new path a branch that goes against its usual way costs half a miss.

## Wrong guesses

- We took four instructions a cycle to be a fair width. Interpreters run at over five on these cores.
- We first fitted against native times from a loaded machine, where chasing pointers through 8 MB took ten times as long
  as on a quiet one.
- The long chase stayed at 0.06 to 0.13 through three designs. Its loop is priced at 1 ms in all, so it was over before
  the next sample was due. Sampling after each system call does not help, as there is none. Now three stretches that end
  at one instruction bring a sample at once. That failed too while "one place" meant 256 bytes, since the loop that fills
  the array lay beside it. And then the first two samples disagreed, as the first had only filled the model's cache.
- BLAKE2 came out at 2.5 because its blocks are longer than a sample, so none ended and the price was taken as nil.
- We thought that an average of 16 samples would follow any change that was not a surprise. A Python loop then kept the
  factor of the interpreter's cold start for over 100 ms: 12.2, 9.9 and 7.2 ns an element, where 4.8 was right. Three
  regular samples that agree now set a new level, which gave 7.8, 4.8 and 4.8.

## What is left

Samples are noisy: small changes to the constants moved Python between 1.33 and 1.69. That noise is the same on every run
of a scenario. A process has one factor, so two kinds of short request in one server differ only by their blocks' prices.
Memory bandwidth, the TLB and other guests' use of a shared cache are not modelled.

## Later: fetching code

Real servers showed what small programs had not. etcd's user time came out at 0.62 of native and TPC-B's at 0.22, while
Redis's Lua loop was at 0.84. Both run far more code than the first cache holds, and the model had no cache for code.

It now has 512 lines and 64 pages of code. A new line costs 3 cycles, or half a miss to the last cache if its page is new too.

| User time | g++, over native | etcd, µs (natively 81) | TPC-B, µs (natively 190) |
| --- | --- | --- | --- |
| No cache for code; samples begin after calls | 0.79 | 53 | 49 |
| 4 cycles, or a whole miss, for code that finds no room | 1.33 | 83 | 59 |
| 8 cycles, or two | 2.29 | 120 | 59 |
| 4 cycles, or half, with samples beginning anywhere | 1.25 | 94 | 78 |
| 3 cycles, or half, for any code that is not held | 1.29 | 87 | 105 |

We took the rule for data, that only a piece with no room is a miss, to suit code too. But TPC-B hardly moved with the price:
each of its backends is a young process with too few samples to fill the table. The cost is that ZooKeeper's service time
went from 1.1 to 1.3 or 1.5 times native.

TPC-B's system time is still a third of native. A sixth of all its native time was the server waking our sleeping client over
the loopback, which a remote client would not cost it, so the native client now spins. That took it only from 175 to 132 µs,
against our 48. In a profile, sends and sleeps cost two to four times what they do in `calibrate`'s loops. The next thing to try
is to scale the kernel's prices by how much code the process has run since it last entered.

For now, a core that changes process pays 384 misses to the last cache, or 5 µs. We chose that with TPC-B in view, where a
backend's sleep took 7 µs natively against our 1.7. Its system time went from 48 to 88 µs, and its ratio from 0.51 to 0.62.
