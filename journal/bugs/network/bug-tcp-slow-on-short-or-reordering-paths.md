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
`cpu: free`, so that no price deals its losses afresh. Single shallow
queues [were mended later](bug-short-transfers-through-shallow-queues.md).

**Cost.** None in speed. Results of runs with loss or reordering change.

**Tries at breaking it.** Two more paths with loss and one with reordering were within 5% of a VM guest under `cpu: free`.
Under the default model the medians of 15 transfers were within 6% but for 100 µs with 0.5% loss, at 38%; over 151 transfers
that median is within 5%, though rare timeouts put the mean at 62 ms for 40. Shallow queues under the default model were from
15% quicker to 17% slower, and 0.5% slower in the mean.

That mean was chance. One transfer in twenty waits 200 ms or more, and one in a hundred a second. Over eight seeds of 151 transfers of
5 MB, Linux's own means run from 23 to 57 ms. All together they give 38.1 ± 3.3 ms, with 50 such waits. Ours give 36.4 ± 2.8 with 56
under `cpu: free`, and 47.1 ± 3.9 with 55 under the default model, where 21 lasted a second for Linux's 13.
