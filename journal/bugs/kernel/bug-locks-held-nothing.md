# Locks on memory had no limit, and held nothing

**How it showed.** In a process guest, `mlock` succeeded past `RLIMIT_MEMLOCK`. `mlockall` populated nothing, so a server that calls it still met faults and waited
for its disk later. A file's locked page left the cache, under pressure or by `POSIX_FADV_DONTNEED`.

**Found by:** a tester of [the fix for `mlock`'s refusals](../network/bug-locking-refuses-too-little.md), beside a VM's Linux (model-run).

**Cause.** A lock was only a mark on a region, which made some calls refuse.

**Fix.** `mlock`, `mlockall`, `mmap`, `mremap`, `brk` and `shmat` check the limit as Linux's `mm/mlock.c` does. `mlockall` populates what is there, and what `mmap`, `mremap`, `brk` and
`mprotect` add. Our stack is mapped up to its limit, so it counts only as far as it has been used; else no program could lock all within Linux's usual 8 MiB.
The cache spares locked pages. It keeps no counts that an exit or a fork could get wrong: any change to a lock makes it forget them all, and it asks the processes' regions when pages are next to go.

**Tests.** `test_locked_memory.py` and `test_what_a_program_is_told`, which run in a VM too, and `conformance.memory.limit_on_locks`.

**Failed tries and cost.** None failed. A program that calls `mlockall` now pays for its pages at once, and they count against `memory`. Locks of files that exceed `memory`
are granted, where Linux would kill; the cache then keeps an eighth of its size for other pages.

**`SHM_LOCK`** stayed a mere mark at first. Now a user's locked segments count together against the limit, apart from `mlock`'s pages, as on Linux. See
`test_shm_lock_heeds_the_limit_on_locked_memory` and `test_a_users_locked_segments_count_together_until_they_are_unlocked_or_gone`, which run in a VM too.

**Still open.** Locks of files that exceed `memory`: `test_a_guest_cannot_lock_more_of_a_file_than_its_memory` is expected to fail.

**A try that was dropped.** The OOM killer counted the cache's locked pages, and looked after each `mlock`. That test passed, but two programs with 64 MiB of `memory` went wrong.
One that locked a private, writable mapping of 40 MiB was killed, since both its copies and the file's pages counted. And when a child locked 96 MiB, its parent was killed,
since the victim is chosen by its own pages alone. `test_files_can_be_used_beside_locks_that_fill_the_cache_and_a_restore_keeps_them` failed too, as it must under any fix: it locks 72 MiB.
Killing the innocent is worse than the bug. A fix must leave out pages that have been copied, and charge the rest to the processes that lock them.

**Tries at breaking,** by a tester of the fix (model-run): `memcached -k`, gpg with limits down to 64 KiB, and Java and Python with `mlockall` ran as in 0.5.0. Under 8 MiB memcached warns and goes on. node aborts after `mlockall`,
as in 0.5.0. A host's limit of zero changed no digest. Drawn locks, moves, truncations and forks on files near the cache's size lost no byte, under each model.

**Tries at breaking:** by a tester of the fix, model-run. For `SHM_LOCK`, 9,000 drawn locks, removals, attachments, forks and limits gave the same answers as in a VM. A host's crash changed no digest.
