# Syncs saved too much, and writes that must not wait did

**Found by** a tester of guests' kernels, from public reports of stores' bugs.

**How it showed.** A ring's sync of one page saved the whole file. A polling ring carried out a sync that Linux refuses. A direct append
with `RWF_NOWAIT` waited a second for a slow disk. A store with any of these mistakes passed here and would fail on Linux.

**Cause.** The range and the two flags were ignored.

**Fix.** A ring's sync covers the pages from `off` to `off + len`, which Linux takes for the last byte. A polling ring takes only the
operations that Linux lets it. `RWF_NOWAIT` follows ext4's rules in calls, Linux AIO and rings alike. An `msync` through a read-only
descriptor had the same kind of fault, and now saves nothing.

**Test.** `files/test_requests_beside_linux.py`, which asks a VM too.

**Cost.** The digests of programs that make such requests change.
