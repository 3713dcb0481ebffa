# Images, and records before a bookmark, were trusted before they were read

**Showed as:** a run ended with `copies: 2` though one copy of its image was damaged. `resume` ran guests, and moved `saved_until_ns`, while its folder's earlier records were still unchecked.

**Found by:** a tester of the promises (model-run).

**Cause:** both readings had been dropped or put off for speed.

**Fix:** images are read with the other files before the end is saved. `resume` checks the folder first, and the mending in mid-run is gone.

**Test:** `recovery/test_reading_before_trusting.py`.

**Failed tries and cost:** each host reads its images once more at the end of a run on several hosts, and `resume` waits for one reading of the folder.
