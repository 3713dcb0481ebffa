# A direct read showed pages that the disk never took

**Showed as.** With `failed_sync: clean`, a direct read after a failed sync gave the new bytes. A direct write of one sector saved the rest of such a page.

**Found by:** a tester of programs.

**Cause.** Direct transfers use the same contents as the cache.

**Fix.** They first drop the failed pages in their range, which go back to what the disk has.

**Test.** `test_a_write_that_the_disk_fails_can_be_tried_again`, in both kinds of guest.

**Failed tries and cost.** After a direct read, Linux's cache would still show the new bytes until it dropped them.
