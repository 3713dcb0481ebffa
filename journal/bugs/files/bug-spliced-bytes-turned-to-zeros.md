# Spliced bytes turned to zeros when their file was removed

**Showed as:** a file was sent into a pipe, removed and closed. The reader got zeros, if the guest had a `kill` still to come.

**Found by:** a tester of guests (model-run).

**Cause:** such a guest keeps a removed file for the power loss, and frees its unsynced bytes. The pipe still read from it.

**Fix:** its loans end first.

**Test:** `test_lent_pages_outlive_their_file_in_a_guest_that_will_be_killed`.

**Failed tries and cost:** none.
