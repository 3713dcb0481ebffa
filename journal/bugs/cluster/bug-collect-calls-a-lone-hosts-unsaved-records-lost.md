# `collect` called a lone host's unsaved records lost

The storm's seed 752897 showed it on the code that first merged old logs. Later code no longer met it at that seed, so the test `Saving.CollectDoesNotCallLostWhatALoneHostNeverSaved` builds the case by hand.

**Showed as:** two hosts cannot reach each other, and `host0` goes on alone. A `resume` then has `host1` accept a ledger of that time, which shows 0.5 s and calls 0.1 s saved.
With `host0` lost, `collect` failed, and said that records were saved until 0.4 s. The hand-built case was worse than the seed's: it gathered nothing at all, though `host1` had the 0.1 s.

**Cause:** `gather_saved` read every log that the ledger names, and held the result against the ledger's `shown_until`. Once a log was missing, it also showed only packets whose fates it had, and that cost the last saved interval.

**Fix:** if the ledger's only member does not answer, `collect` cuts the ledger back to its saved part before it reads anything. A warning names the host that has the rest.

**A wrong try:** we first gave the cut ledger no checkpoint. Records are final only up to the checkpoint, so 2 of the first 24 seeds still gathered nothing. It now gets the one from which the first unsaved epoch went on. 400 seeds pass.
