# Files that guests did not leave kept the others from their copies

**Found by:** a developer, by reading.

**Showed as:** two guests left 40 MiB each on disks of 125 MiB, and the run failed with `does not fit`, since each also had 56 MiB in `/tmp`.

**Cause:** the store of blocks stayed until the epoch ended, and copies were sent while other hosts' guests still ran.

**Fix:** a host removes its store once its workers have finished, and copies begin once all hosts have.

**Test:** `test_files_that_guests_do_not_leave_make_way_for_copies_of_those_that_they_do`.

**Cost:** copying no longer overlaps with the slowest host's saving.
