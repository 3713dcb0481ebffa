# Anyone could read the names of the watched files

**Found by** a tester of ended runs and studies.

**How it showed.** A study's `.watched-files` named every file below the scenario's folder, also in closed subfolders, and was open to all users.

**The cause.** It was written with the usual mode.

**The fix.** Only its owner can read it.

**The test.** `test_a_checker_may_be_mended_by_removing_a_file`.

**The cost.** None.
