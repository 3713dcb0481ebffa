# Links' totals were wrong after a recovery or a move

**How it showed.** Ports were a few packets out, or doubled or missing after a loss at the end. The last rows differed
between equal runs.

**Cause.** A checkpoint holds what each port has carried since its last sample, but epochs were joined where the old tapes
stopped. The last samples were taken wherever a worker's clock happened to be when all was over.

**Fix.** Samples come from the epoch that reaches furthest, and then from each earlier one up to the checkpoint. Every port
is sampled in the interval in which the guests end, and in each later one.

**Test.** `Results.ShowEachRecordOnceAfterRecoveriesInAnyOrder`, which had asserted the old join, and the first two tests
of `test_link_figures.py`.

**Cost.** None.

**Tries at breaking it.** In the drawn scenarios of bug-late-packets-after-a-restore.md the totals held, over up to three
recoveries. The rows did not: see bug-link-samples-were-dated-wrongly.md, whose fix replaced the sampling of every port from
the last interval on.
