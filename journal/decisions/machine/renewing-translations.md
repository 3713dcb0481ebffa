# Translations are dropped now and then, so that hot code lies together

## Problem
With no turn to pass, etcd's translated code was 56% of a hot site of corvid-store, and no instruction had over 1.5% of that. Its 3,500 samples fell in 1,640 cache lines on
540 pages. Code lies in the order in which it first ran, so a request went through what the start had left: each branch fell through the way that it had first gone, and each
block that [reaches low memory](sharing-low-addresses.md) began with a jump to its second copy.

## Options
Five groups at the hot sites' rate, for 2 s of load. Each row shared one core with the unchanged build.

| Tried | Translated code | All CPU |
| --- | --- | --- |
| Drop all translations once, early in the load | −10% | −6% |
| The same, near its end | −3% | −1% |
| Huge pages for guests' memory, which breaks the count of pages | −6% | −1% |
| `window: 500us`, as a bound on what longer turns could give; it changes results | −12% | −12% |
| No prefetching of the working set | +3% | +1% |

After the first, the samples fell on 270 pages. Counting branches and laying out by the counts might do better, but needs a second kind of translation. The way that a branch
first goes in the steady state is a free sample of the same thing.

## When
Nothing tells when a run is warm. So a generation is dropped once it has run for 15 times as long as it took to translate, at 2 µs a block. The next must also last twice as
long as all before it, but never over 200 times its cost, so that a phase that begins late still gets one.

While one worker translates, all wait. Thirty workers that each chose their own moment would cost thirty times as much. So they look only at the same virtual instants, four in
each doubling of the time. The choice goes by real time, and changes no result.

| CPU seconds, both builds sharing a core | Never | As kept |
| --- | --- | --- |
| corvid-store, five hot groups, 2.5 s of load | 31.0 | 29.3 |
| PostgreSQL, from `initdb` to 9,600 transactions | 22.5 | 21.7 |
| Three ZooKeepers, 20 s of load | 33.0 | 32.8 |
| Python, counting words | 11.4 | 11.6 |

All four had equal digests. ZooKeeper's one renewal, of 477,000 blocks, came late in the run and only paid for itself.
