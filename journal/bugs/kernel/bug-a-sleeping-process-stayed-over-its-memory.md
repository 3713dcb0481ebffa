# A sleeping process stayed over its `memory`

**Showed as:** a process read 300 MiB of `/dev/zero` into a guest with 256 MiB, and then waited on a socket. Linux killed it, and a process guest did not until it next ran.

**Found by:** `memory/test_drawn_shortages.py`, in four of its first eight seeds. It holds drawn steps of three processes against a VM and against arithmetic.

**Cause:** pages were counted only when a thread stopped in its own code, and at most every 10 ms. What a process touched after its last count stayed uncounted for as long as it slept.

**Fix:** under a limit, each count sets a timer for one more, on the grid of 134 ms that idle servers' counts already share. That last count sets none, so an idle guest stays idle.

The drawn test of full disks, `files/test_drawn_full_disks.py`, found no difference from ext4.

Files in `/dev/shm` and other mounts in memory took none of the limit either, so a store with a large pool there lived where Linux kills it. Their pages were already counted for `df`, and now count against `memory` too.
Shared anonymous memory and `memfd` still do not, for [the reason that they never did](../../decisions/machine/counting-pages.md#not-done).
