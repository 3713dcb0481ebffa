# Background traffic on a link that an event had changed differed after a restore

**How it showed.** A run from a checkpoint had other arrival times than the run alone.

**Cause.** A restored port starts with the link's first settings, and catches up as a packet joins. How far back to draw
was decided before that.

**Fix.** The port follows its changes before each stretch of background traffic.

**Test.** `Background.IsTheSameAfterARestoreOnALinkThatHasChanged`, and the seeded `BackloggedSites`.

**Cost.** None.

**Tries at breaking it.** The drawn scenarios of bug-late-packets-after-a-restore.md had up to two entries, and events that
slowed, sped up or cut their links. Every digest agreed, and `hops` matched each trace.
