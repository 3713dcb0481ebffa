# Locks on memory had no limit, and held nothing

**How it showed.** In a process guest, `mlock` succeeded past `RLIMIT_MEMLOCK`. `mlockall` populated nothing, so a server that calls it still met faults and waited
for its disk later. A file's locked page left the cache, under pressure or by `POSIX_FADV_DONTNEED`.

**Found by:** a tester of [the fix for `mlock`'s refusals](bug-locking-refuses-too-little.md), beside a VM's Linux (model-run).

**Cause.** A lock was only a mark on a region, which made some calls refuse.

**Fix.** `mlock`, `mlockall`, `mmap`, `mremap`, `brk` and `shmat` check the limit as Linux's `mm/mlock.c` does. `mlockall` populates what is there, and what `mmap`, `mremap`, `brk` and
`mprotect` add. Our stack is mapped up to its limit, so it counts only as far as it has been used; else no program could lock all within Linux's usual 8 MiB.
The cache spares locked pages. It keeps no counts that an exit or a fork could get wrong: any change to a lock makes it forget them all, and it asks the processes' regions when pages are next to go.

**Tests.** `test_locked_memory.py` and `test_what_a_program_is_told`, which run in a VM too, and `conformance.memory.limit_on_locks`.

**Failed tries and cost.** None failed. A program that calls `mlockall` now pays for its pages at once, and they count against `memory`. Locks of files that exceed `memory`
are granted, where Linux would kill; the cache then keeps an eighth of its size for other pages. `SHM_LOCK` is still only a mark.

**Still open.** Those last two, for which no fix was tried. `test_shm_lock_heeds_the_limit_on_locked_memory` and the test after it are expected to fail.

**Tries at breaking,** by a tester of the fix (model-run): `memcached -k`, gpg with limits down to 64 KiB, and Java and Python with `mlockall` ran as in 0.5.0. Under 8 MiB memcached warns and goes on. node aborts after `mlockall`,
as in 0.5.0. A host's limit of zero changed no digest. Drawn locks, moves, truncations and forks on files near the cache's size lost no byte, under each model.
