# `free` ended a quiet run's coordinator

**Found by** a tester of the operator's commands.

**How it showed.** The third `free` of a young detached run cost a takeover, and all guests repeated. The agent said "the coordinator has kept no records to compare with: No space left on device".

**The cause.** Workers that go on begin their new tapes at a fresh segment, which may still be that of time 0. The gatherer took any such segment for a repeat from time 0, and a deputy has no freed records to compare that with.

**The fix.** The gatherer is told from where the epoch goes on.

**The test.** `test_free_leaves_a_quiet_run_with_its_coordinator`.

**The cost.** None.
