# Deleting or truncating a large cached file took no time

**How it showed.** Unlinking 256 MiB cost one system call. Natively it took 8 to 13 ms of CPU time, and writing it 65 to 71
ms.

**Cause.** No price was charged for it.

**Fix.** Each cached page that is freed costs a quarter of `file_page`.

**Test.** `test_disk_waits.py`: `test_freeing_cached_pages_takes_time`.

**Cost.** None.

**Tries at breaking:** by a tester of the fix, model-run. Renaming over a file, its last close, `O_TRUNC` and punching a hole all
paid. [Files in memory and `POSIX_FADV_DONTNEED` did not](../kernel/bug-freeing-pages-in-memory-was-free.md). Nor does a VM, as the manual
says.
