# A checker that was mended by removing a file counted as unchanged

**Found by** a tester of studies.

**How it showed.** A run that had failed stayed inconclusive, although its command now passed.

**The cause.** The last change was taken from the files that were still there. Folders' times would not do, since a scratch file changes them.

**The fix.** The study notes the watched files' names whenever it takes verdicts back. A folder's time counts only if one of those has gone from it.

**The test.** `test_a_checker_may_be_mended_by_removing_a_file`. `test_neither_an_earlier_removal_nor_a_scratch_file_excuses_a_failure` guards the other way.

**The cost.** One more walk of the watched folders for each judging, and the file `.watched-files`.
