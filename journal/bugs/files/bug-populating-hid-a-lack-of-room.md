# `MADV_POPULATE_*` succeeded in a full `/dev/shm`

**How it showed.** It gave 0 for holes that had no room, where Linux gives `EFAULT`. A program asks so in order to be spared a `SIGBUS`, and then got one.

**Found by:** a tester of [the fix for calls](bug-calls-read-holes-that-had-no-room.md), beside a VM's Linux (model-run).

**Cause.** Nobody looked at how much room had been found.

**Fix.** It fails if a page is left without room, unless that is a private mapping's own.

**Test.** `conformance.files.loads_take_room`, which also passed on a VM's Linux.

**Failed tries and cost.** The first try looked for room after populating, when every private page already counted as its own. No cost.

**Tries at breaking.** A tester (model-run) compared 168 cases with a VM's Linux: four ways to populate, eight kinds of file, and three amounts of room.
The fix had given [`mlock` a wrong error](bug-mlock-gave-the-error-of-madvise.md), and [own pages take needless room](../kernel/bug-populating-own-pages-takes-room.md).
