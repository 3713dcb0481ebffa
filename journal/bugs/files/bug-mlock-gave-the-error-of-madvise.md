# `mlock` gave `EFAULT` where Linux gives `ENOMEM`

**How it showed.** It did so for holes in a full `/dev/shm`, and for pages past the end of a file there. No release had this.

**Found by:** a tester of [the fix for populating](bug-populating-hid-a-lack-of-room.md), beside a VM's Linux (model-run).

**Cause.** `mlock` shares its code with `MADV_POPULATE_WRITE`, and so got that call's new error.

**Fix.** Each call names its own error.

**Test.** `conformance.files.loads_take_room`.

**Failed tries and cost.** None.

**Tries at breaking:** by a tester, model-run. In `/dev/shm`, full or past a file's end, `mlock`, `mlock2`, `munlock` and `MADV_POPULATE_WRITE`
answered as a VM's Linux did, for shared and private mappings, writable or not. Elsewhere
[they refuse too little](../network/bug-locking-refuses-too-little.md), as they did before.
