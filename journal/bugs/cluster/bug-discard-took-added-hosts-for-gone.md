# `discard` took silent added hosts for gone, and removed a run that was going on

**Found by** a tester of the fixes to `free` and `discard`.

**How it showed.** A detached run began on two hosts, and three were added. While those three were paused, `discard NEW --cluster FILE --run ID` with the run's own file removed the run from the first two. So did a copy of that file in the run's folder. The others came back to "records were saved until 205 s, but reach only 0 now". No release had this.

**The cause.** The fix for runs without a majority took any file but the folder's for the user's word that the silent hosts were gone. But no file need list an added host, so its absence says nothing.

**The fix.** Only a silent host that the run began on counts as gone when `discard` judges whether the run may go on. The first try spared only what `hosts add` had added, but hosts that a later `resume --cluster` had brought were lost in the same way. Giving a host up at a second try was rejected, since a script that merely tries again would then remove the run.

**The test.** `test_a_file_that_never_had_the_added_hosts_does_not_give_them_up`.

**The cost.** A detached run whose added hosts are gone for good, and were most of its hosts, still cannot be discarded.
