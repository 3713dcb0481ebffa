# One lost final file kept the others uncopied

**Found by:** a tester of saved data. It was a known issue of 0.16.0.

**Showed as:** `resume` of an ended run failed for a pack that no host had, and left every other final file with a single copy.

**Cause:** an epoch began only if some host had each file. If the pack was there but damaged, the first host that missed it stopped its own copying and ended the epoch.

**Fix:** once the wait for missing hosts is over, the epoch begins all the same. Its ledger is withheld, since an absent host may have the file. Hosts copy and sync the other final files, and the run fails when all of them have answered.

**Test:** `test_resume_copies_the_other_final_files_beside_one_that_is_lost`.

**Cost:** such a `resume` fails only after it has read and copied the other files.
