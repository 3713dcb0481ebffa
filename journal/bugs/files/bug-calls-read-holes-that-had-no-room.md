# A call read mapped holes for which `/dev/shm` had no room

**How it showed.** `write` from a mapped hole in a full `/dev/shm` wrote zeros, where Linux gives `EFAULT`. Beside Linux, `MADV_POPULATE_READ` also
took no room, both kinds of populating took pages that their protection forbids, and `MAP_NONBLOCK` did not undo `MAP_POPULATE`.

**Found by:** the author of [the fix for loads](../kernel/bug-stores-took-no-room-and-outran-the-disk.md), and the rest by a review of it (model-run).

**Cause.** The room was taken after the call, so that `--strace` and core files would take none. The flags were never looked at.

**Fix.** The machine is told when a call is being served, and only that call's copies take room, as they go. The flags do as on Linux.

**Tests.** `conformance.files.loads_take_room`, which also passed on a VM's Linux, and `conformance.files.populating_copies`.

**Failed tries and cost.** None.

**Tries at breaking.** A review had read that a private mapping's own page would fault in a full mount once a hole was punched beneath it. A tester
(model-run) found that it does not, for loads or calls, nor after a restore. [Populating differed](bug-populating-hid-a-lack-of-room.md).
