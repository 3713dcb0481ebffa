# `resume --detach` failed in the archive of an ended run

**Found by** a tester of archives.

**How it showed.** `resume ARCHIVE --cluster FILE --detach` said that another coordinator had taken over the run.

**Cause.** The coordinator that only makes missing copies told the command of its commits, so the command tried to leave the run to its hosts.

**Fix.** That coordinator no longer tells of them.

**Test.** `Age.AnEndedRunIsNotLeftToItsHostsForHavingItsCopiesMade`. The fix costs nothing.
