# A detached run that only had to wait was ended

**Showed as:** after a staggered restart it failed for good, if the first hosts lacked room, had a damaged copy, or included one with a full disk. After sixteen deaths, `resume --detach` failed again at once.

**Found by:** a tester of the cluster (model-run).

**Cause:** only an election's failure asked whether hosts were away. One host's tries could use up all four. Setbacks outlived their term.

**Fix:** every failure for a file or for room is a wait while hosts are away. The four tries count once four hosts, or all voters, have failed. Setbacks name their ledger.

**Test:** `Waiting.*`, and `Setbacks.OfAnEarlierTermNoLongerCount`.

**Failed tries and cost:** such a try commits, so trying every 2 s would lengthen the ledger without end. A first rest of five minutes stalled a sound run after two failed syncs, as the storm found, so the rest now doubles from 2 s.
