# `hops` was wrong for runs of earlier releases

**How it showed.** Once background traffic was drawn rightly, the hops of a run of 0.3.0 that had any no longer matched its
trace. Where a guest had sent to several connections at one instant, they never had.

**Cause.** Hops are replayed, so the drawing is part of the format. And older records lack the packets' turns.

**Fix.** Segments before version 3 are replayed with the old drawing. The segments decide, since `collect` writes the other
files anew. A packet gets one row without hops if its replay does not match, if its turn was guessed and its arrival does
not prove the guess, or if it waited where such a packet may have been. Guessing the order from arrival times was considered
and dropped: it is wrong under queueing, where the ids are sometimes right.

**Test.** `test_hops_are_as_they_were_or_left_out_if_the_trace_does_not_vouch_for_them`. In 60 drawn runs of the old engine,
every row that is printed is one that it printed and matched. In 150 new runs that were replayed without their turns, no
wrong row was printed for 196,730 packets.

**Cost.** The old drawing stays, for replays alone. Some packets whose hops were right are left out too: 8% of all in those
150 runs, whose servers often sent to three connections at once.

A Redis benchmark of ten connections, run by a build without this fix, kept all of its 2,796 rows.

**Tries at breaking:** by a tester, model-run. Six runs of 0.3.0 had TCP, fragments and ICMP on a lossy link with faults, and three of them background
traffic. Each kept all of its 9,600 or so rows as that release printed them, before and after `collect`.
