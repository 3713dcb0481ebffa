# `collect` exited with 0 and left a damaged file

**Found by** a tester of the fixes to `files` and `collect`.

**How it showed.** A file under `guests/` was damaged, and the hosts had lost it. `collect` warned only of a pack, called the run completed and exited with 0, while `verify` failed.

**The cause.** If a file could not be fetched again, any entry of its name counted as a sound copy from an earlier time.

**The fix.** Such an entry stays, but is checked against the file's id. If it differs, it counts as a missing file does.

**The test.** `test_collect_names_a_damaged_file_that_the_hosts_have_lost_too`.

**The cost.** The files that cannot be fetched are read once. If a user has changed one, the run counts as failed until it is put back.
