# A copy that was made in mid-run did not read

**Showed as.** `logs`, `trace` and `verify` called a copy by rsync or tar damaged.

**Found by:** a tester of the operator's tools.

**Cause.** Its manifest was copied after its tapes, and named more than they held.

**Fix.** Until the end, a manifest names the inode of its folder. In another folder whose summary says `running`, readers go as far as all tapes and all packets' fates do, and warn. In the run's own folder a short tape is still damage.

**Test.** `test_a_copy_whose_tapes_are_older_than_its_manifest_reads_as_far_as_they_go`.

**Failed tries and cost.** Files' times cannot tell a copy from damage: rsync takes them before it reads any file. At first `verify` passed any such copy, and a tester showed it passing one that had lost a whole tape. It now fails if the copy lacks what its own summary calls saved. A copy that overlaps the run's end still needs `collect`.
