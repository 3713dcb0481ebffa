# Pricing the kernel's work

## Problem
Every system call cost 500 ns, whatever it did, and packets nothing. A fork with 1 GiB took 91 µs against Linux's 22 ms,
and a 64 MiB read 23 µs against 6 ms. Redis spends most of a `GET` in the kernel, so pricing instructions alone could not
bring its 923,000 a second near the native 178,000.

All figures are from a virtualised Zen 5 with other work on it, often at three to five times its cores. That inflates native
times by 1.2 to 2.

## The form of a price
Our kernel's own real time was never a candidate: it depends on the host. We chose 33 prices that add up, each of which a
small native experiment can set. Calls fall into eight classes by number. Whatever depends on the arguments (bytes, files
polled, packets, pages) is charged where the work is done. Guests hold an index into the scenario's profiles and not a copy,
so that 600 guests share five cache lines. With 20 Redis pairs in a worker, the functions that charge take 0.4% of samples.

## Segmentation offload and GRO
A packet costs 1.8 µs each way. At that price one core could not fill 10 Gbit/s, which needs 820,000 segments a second.
Linux does it by passing trains of 44 segments through the stack once.

We first sketched a table of recent flows, as GRO has. It would have added two cold lines to each packet. But a train is
full segments and then at most one short one. So a full segment pays a 44th of a packet, and a short one pays in full. That
gives a 10 KB reply one packet's price and a stream one for each 64 KiB, with no state. It undercharges many slow flows,
whose trains are short.

Bare acknowledgements needed one byte of state. Our receiver sends more of them than one behind GRO would, yet a delayed
acknowledgement in light traffic costs Linux a whole packet. So each full segment earns one cheap acknowledgement, up to 44.

## Calibration: what went wrong
| Price | First way | Gave | Now | Gives |
| --- | --- | --- | --- | --- |
| `cache_miss` | Random loads in 6 MiB, then a cycle through 2 MiB | 12 to 148 ns: other cores emptied the cache before it was warm | A sweep, then 2,000 loads at once; the least of five rounds | 14 to 16 ns |
| `byte_copied` | One 64 KiB read, repeated | 0.012 ns; a pipe came out at 0.47 of native | The mean of that and a pipe | 0.05 ns; 0.96 |
| `page_forked` | The quickest of four forks | 50 ns, but only the first fork write-protects | The first fork | 130 to 170 ns under load |
| `wake_up` | A futex exchange less two file calls | 0 to 105 ns | Less two plain calls | 390 to 600 ns |

We guessed that CPU time would be enough against a busy machine. It is for the kernel's calls, which stayed within 15%
at loads from 70 to 165. It is not for anything that leaves the core.

Our first fork with 1 GiB took 98 ms. The child ran first, and its exit paid to free pages that it only shared.

## The built-in profile
It is the least disturbed of some fifteen calibrations, with these exceptions:
- `cycle` is 0.21 ns. Calibrations under load gave 0.217 to 0.27.
- `memory_miss` is 170 ns, from a quiet moment. Under load it was 220 to 340.
- `page_forked` is 75 ns, from Linux's 22 ms for 1 GiB when quiet.
- `exec` and `exit` are fixed shares (a half and an eighth) of the life of `/bin/true`, since its loader's work is priced apart.
- `core_wake` is 8 µs. We measured 15 to 29, but never with an idle core to wake, and an idle round trip has two of these
  within a promised 40 µs.

## Error on work that was not fitted
`benchmarks/machine/kernel_prices.py`, with a load of about 100, so the native times are high:

| Work | Natively, ms | As a guest, ms |
| --- | --- | --- |
| 200 programs from a shell | 162 | 112 |
| 200 subshells | 56 | 41 |
| 500 MB through a pipe | 144 | 138 |
| 100,000 small writes to a file | 102 | 82 |
| Listing /usr/include with sizes | 65 | 39 |
| 2,000 files made and removed | 87 | 38 |
| 500 MB over the loopback | 264 | 191 |
| Filling 200 MB | 184 | 105 |

Redis came to 165,000 `GET` a second, before `cycle` and `byte_copied` had their last values. The 64 MiB read takes
4.5 ms. The fork takes 32 ms on one core, a third of it the child's exit.
