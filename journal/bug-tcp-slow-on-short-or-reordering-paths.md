# TCP was slower than Linux's on short paths with loss, and under reordering

**How it showed.** With round trips under a millisecond and any loss, transfers took 1.5 to 4.5 times Linux's time. Under
`access.reorder` they took 16 to 39% longer.

**Cause.** CUBIC took its pace from the curve at every change of the window and held it for 31 ms, where Linux does so once a
tick and otherwise follows Reno's estimate. And only cumulative acknowledgements grew the window. The comparison with Linux
had no such paths.

**Fix.** The curve is consulted once a millisecond. The sender measures how far a segment has been overtaken, and beyond
three segments SACKs grow the window too, until a timeout shows a real loss. `TCP_INFO` gives that distance.

**Test.** `test_tcp_on_short_paths.py`, and the groups `data-centre` and `reordering` of `benchmarks/accuracy/compare.py`.

**Tried.** The quick test first used the default CPU model and two seeds, and was 12% apart after a change of prices. It runs with
`cpu: free`, so that no price deals its losses afresh. Shallow queues are
tested by the mean of six depths, as [single ones can differ](bug-short-transfers-through-shallow-queues.md).

**Cost.** None in speed. Results of runs with loss or reordering change.

**Tries at breaking it.** Two more paths with loss and one with reordering were within 5% of a VM guest under `cpu: free`.
Under the default model the medians of 15 transfers were within 6% but for 100 µs with 0.5% loss, at 38%; over 151 transfers
that median is within 5%, though rare timeouts put the mean at 62 ms for 40. Shallow queues under the default model are from
15% quicker to 17% slower, and 0.5% slower in the mean.
