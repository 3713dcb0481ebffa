# A write that the disk had failed was in the file

**Showed as.** A direct write gave `EIO`, yet its bytes could be read. A write to part of an uncached page succeeded though the page could not be read.

**Found by:** a tester of programs.

**Cause.** The contents changed before the disk was asked, and the answer to the read was dropped.

**Fix.** The disk is asked first. A direct write's requests have their fates drawn as it begins, and the pages at a write's edges are read. A write that is doomed changes nothing, and fails when its time has passed.

**Test.** `test_a_write_that_the_disk_fails_can_be_tried_again`, in both kinds of guest.

**Failed tries and cost.** Changing the file only after the wait was not tried: a write under way could then not be torn.
A direct write that has begun is not struck by errors that are turned on later.
