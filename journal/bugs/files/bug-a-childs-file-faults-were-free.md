# A forked child had no faults of its own on mapped files

**Showed as.** A child read 500 pages of a file that its parent had used, in no more time than it took to read them again.

**Found by:** a reading of the manual for limits that excuse a wrong time.

**Cause.** Only shared memory got page tables of its own at a fork.

**Fix.** As on Linux, so does every watched mapping of a file that can have no private pages. A host's file that is larger than the worker's cache still shares its parent's.

**Test.** `test_a_child_has_faults_of_its_own_on_a_file_on_the_disk`.

**Failed tries and cost.** None failed. The times, and so the digests, of such children change.
