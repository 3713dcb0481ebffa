# A new run counted an archive that refused it

**Found by:** a tester of archives.

**Showed as:** after `resume --as-new-run`, an archive with later records of the old run said that it held another run. The new run went on counting it, so its freed records had one usable copy.

**Cause:** the archive had other records under the epochs' numbers that the new run uses, and cutting it back would have destroyed them.

**Fix:** the old run's results move to `run-OLD` inside the archive, by hard links and one rename. The archive keeps the epochs that `free` had checked, and collects the rest. Merely not counting the archive was rejected, since records that were already freed rest on it. A folder never goes back to a run from which it has gone on.

**Test:** `Age.AnArchiveThatIsAheadOfANewRunServesItAndKeepsTheOldResultsApart` and `test_a_new_run_is_collected_in_an_archive_that_was_ahead_of_it`.

**Cost:** the guests' output is in the archive twice.
