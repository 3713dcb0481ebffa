# `collect` called saved what one clerk proved

**Showed as:** three hosts lost power when only `host0` had the ledger that proves a commit. With `host2` away, `collect` said that 1.5 s were saved. With `host0` lost instead, it gave 0.8 s.

**Found by:** reading, and then a case that stops the hosts before each ledger (model-run).

**Cause:** while a voter was silent, `collect` took the best proof among the others. It had to: an earlier `collect` may have rested on that proof and the silent voter's.

**Failed try, on paper:** "count only what two answering hosts prove". Say that two of three hosts have the proof. Without the third, `collect` then claims it, and without one of the two it does not. No rule that only reads can work.
It must give the same whichever host is away, and hosts get each ledger one at a time, so by induction it could never claim anything.

**Fix:** the reader writes back, as in Attiya, Bar-Noy and Dolev's register. `collect` and `attach` give the proof to each host that has the committed ledger without it, in the file `confirmed` that voters already had.
That also covers two proofs in one rack. The file is apart from the vote, so a later epoch's ledger does not take the proof away.

**Test:** `Saving.WhatCollectCallsSavedOutlastsAnyOneHost`.

**Cost:** one call and one small sync for each host that is a step behind. The hosts of a run that has ended are not written to.

**What is left:** if a single host answers, or the others cannot write or are of another build, the claim rests on one host. `collect` then still gives what that host proves, since it may have been called saved before, and sets `copies` to 1.
