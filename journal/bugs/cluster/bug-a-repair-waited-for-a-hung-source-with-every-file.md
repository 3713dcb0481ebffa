# A repair waited for a hung source with every file

**Found by** a tester of ended runs and studies.

**How it showed.** A host was paused while another fetched twenty files from it. `collect` had not returned after 90 s.

**The cause.** The host that made the copies called its source anew for each file.

**The fix.** A source that has failed once is not called again for the same request.

**The test.** `Mending.ASourceThatHangsIsWaitedForOnlyOnce`.

**The cost.** After a broken connection, the remaining files come from another source, or wait for the next `collect`.
