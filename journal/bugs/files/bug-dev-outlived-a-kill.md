# What root did in `/dev` outlived a `kill`

**How it showed.** Unsynced files in `/dev` were there after a `kill` and `start`, and removed devices stayed away. New modes of
`/run` and `/dev/shm` lasted too. All of these are in memory.

**Found by:** a tester of guests, and a second who followed the lead (model-run).

**Cause.** A kill emptied three folders from a list. `/dev` was not on it, and the folders themselves were kept.

**Fix.** A kill makes `/dev` and `/run` anew, with the code that makes them at the start.

**Test.** `test_dev_and_run_come_back_as_they_were_at_the_start`.

**Failed tries and cost.** None.

**Tries at breaking.** By a review of the fix, model-run. Guests left nested folders and megabytes in `/dev/shm` and `/run`, and an open terminal, at each
of three kills. Every boot found the same free room, inode of `/dev/null` and terminal's number, and the digest held across restores.
