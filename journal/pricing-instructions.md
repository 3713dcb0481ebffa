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

## Later still: two errors that hid each other

Servers came out at 0.58 to 1.52 of native, and we had put the spread down to noisy natives. Measuring again on three idle
machines, as the best of 15 windows, made it worse: ZooKeeper's writes were 1.94.

That one was the benchmark's fault. The guest had one window and the native server its best, and in the first window after new
connections a JVM compiles again: most of the samples lay in the compiler. With the best of three as a guest it was 1.28.

The rest had a pattern. Whatever is bound by a chain, which the model knows exactly, was at 0.60 to 0.67: MD5, a chase in the first
cache, division. Interpreters were at 1.2 to 1.5. The cycle of 0.21 ns had been fitted to make the mean right, but the clock ran at
3.4 GHz at best. So the model was counting up to twice too many cycles for branchy code, and the short cycle spread that error over all.

We saved the samples of 25 programs and 9 servers, set the cycle to 0.28 ns, and replayed them through variants of the model, at a
second each. The error is the root mean square of the logarithm of user time over native; the first row still has ZooKeeper's bad window.

| Model | Error |
| --- | --- |
| As it was, with the true cycle | 0.49 |
| The same without ZooKeeper and the longest chase | 0.28 |
| And a path of 64 branches, which overrules that of 16 | 0.26 |
| And 16 constants fitted | 0.19 |
| Paths of 4, 16 and 64, and a limit on misses at once, with 10 constants fitted | 0.17 |
| The same with round constants, and no note of which sample an entry came from (kept) | 0.19 |

The fit wanted next to nothing for a branch that is merely unfamiliar, for one that goes against its usual way, and for one that
surprises on a known path of 64. All three are mostly signs that samples are rare, and not that a real predictor would fail. It wanted
more for the second cache, 24 cycles against 14, which we take to be the TLB.

Six requests to memcached, nginx, MariaDB and node were chosen beforehand, and first run as guests once these constants were fixed.
Five came out between 0.71 and 1.03. The sixth, nginx compressing one page over and over, was 2.19.

### The page that a predictor learns by heart

Natively, zlib takes 195 µs for that page again and again, and 361 µs if other pages come between. The real predictor remembers most of its
23,000 surprising branches. In seven seconds our samples see the request less than once.

| Tried, on the replay | The page | etcd |
| --- | --- | --- |
| Nothing | 2.40 | 1.05 |
| Remember 4,096 surprises | 2.33 | 0.99 |
| Scale how often they recur up to a predictor of 8,192 | 2.20 | 0.79 |
| The same for 32,768 | 1.72 | not noted |

A small set that recurs often looks at first like a large one that recurs always. We kept none of them.

What worked uses no samples. The count between two calls is in effect a hash of the path, and we have it for nothing. If a long stretch has just the price of
a recent one, it took the same path, and the share of work in such stretches now scales the misses down. The page went from 2.11 to 0.96, and no other server
moved by more than 0.05. A server that mixes such requests with others gets the discount on both.

That case was then no longer held out, so we added two more. Caddy compressing one page with zstd came out at 0.90, and a Python server at 0.64, both against natives on a busy machine.

### Strings, and the average

The factor had multiplied the price of a `rep` string too, though samples do not time those. After a chase through memory, filling a buffer
cost a hundred times too much. [An incast](tcp-against-linux.md#the-default-model) showed it. A string's price is now divided by the factor as it is counted.

With the new constants two tests failed that had passed by luck. In one, the average crept towards a steady loop's factor too slowly; three samples
within 3% of each other now set it. In the other, a second of cache misses was priced at 2 ms, and fell between two samples. Halving the growth of the gaps
mended that, but spent the samples that are saved for surprises, and gave the cold first ones more weight: gzip fell from 0.96 to 0.76. Now each sample weighs
as much as the work that it stands for, and the gap is half of what has been averaged. Programs of under half a second still move by 20% with any such change.

### Calibrating beside a busy hyperthread

Nine calibrations on three idle virtual machines gave cycles from 0.21 to 0.41 ns. All rounds ran on one core within a few seconds, which is about how long
a neighbour stays. And each workload was so short as a guest that it was charged at the factor of the one before. With twelve rounds on core after core, and 150 ms
of warming for each workload, four runs at a load of 65 gave 0.278 to 0.301. The old way beside them gave 0.229 to 0.258, and was further off on each workload.
