# What a window buys, against fixed slices

## Problem
Emulators of this kind usually run everyone for one slice and then meet at a barrier, and the slice sets both speed and
error. We claimed by arithmetic that [horizons](granting-horizons.md) do better. This entry measures it.

## The baseline
`6f25f46`, "Keep step in fixed slices, with a barrier after each", is the same emulator with a barrier. All workers run
the same slice, and every host tells every other when it has. It passes the same tests. It is kinder than a real
fixed-slice system in two ways: it still skips idle time, and it visits only the guests that have work.

Its slice is the window, where the network allows that. With no window it is the least lookahead. In corvid-wan it is
that at 10 ms too, since ports that two workers share gain nothing from a window.

## Figures
`benchmarks/run --only wan_windows`, once for each, on 40 hosts of four cores. It was a noisy hour: keeping step with no
guests at all cost 2.3 to 2.85 pairwise, and 4.6 ms for a round among all.

| window | slowdown: horizons | slices | messages a simulated second: horizons | slices | added to a 22 ms round trip |
| --- | --- | --- | --- | --- | --- |
| 0 | 4.42 | 5.84 | 321,000 | 1.03 million | 0 |
| 100 µs | 4.10 | 52.2 | 319,000 | 10.3 million | 122 µs |
| 1 ms | 2.51 | 7.73 | 230,000 | 1.06 million | 1.4 ms |
| 10 ms | 1.73 | 7.34 | 149,000 | 1.09 million | 13.8 ms |

On one machine, corvid-dc at the same four windows had slowdowns of 4.15, 2.52, 1.30 and 0.81 with horizons, and 3.86,
2.25, 1.32 and 1.00 with slices. Those are single runs on two noisy machines, and rank nothing. With no window, taking
turns inside one run gave [2.74 against 3.69](waiting-for-each-other.md).

## What we learnt
- Exact horizons, with no error at all, are twelve times as fast as 100 µs slices, with a thirtieth of the messages.
- A window adds to the lookahead, so it buys little until it is about as long: 7% at 100 µs, and 43% at 1 ms.
- We expected a round trip to grow by one window, half each way. It grew by 1.2 to 1.4. A server gets its request on a
  grid point and answers at once, so the reply's rounding is not random; we did not measure the two halves apart.

The default therefore stays at 0.
