# Freeing a file in memory, or dropping one from the cache, took no time

**How it showed.** Deleting or truncating 64 MiB in `/dev/shm` or a memfd cost 0.02 ms or less, and 14 ms natively.
`POSIX_FADV_DONTNEED` of as much cost 0.01 ms, and 3 natively.

**Found by:** a tester of [the fix for files on the disk](../files/bug-freeing-cached-pages-was-free.md) (model-run).

**Cause.** Only deleting or truncating a file on the disk was charged.

**Fix.** These pay the same quarter of `file_page` for each page.

At first a memfd's pages were counted only if a call had written them, and the quarter was rounded down in each call, so that three pages cost nothing. Now `fallocate`'s
count too, and so do those that [a mapping has used](../files/bug-faults-on-mapped-files-were-nearly-free.md). The price is divided, and not the count.

Unmapping a memfd of 32 MiB cost anything from 0.003 to 12.6 ms, since the estimated faults of filling it were still being paid off. Those are now paid as they come, and
unmapping costs half of `page_forked` for each page.

**Test.** `tests/e2e/test_freeing_pages.py`, `test_remaining_costs.py`, and `test_unmapping_a_memfd_does_not_pay_for_its_faults`.

**Failed tries and cost.** None. Runs that free such pages have other times and digests than before.

**Tries at breaking:** model-run, with 32 MiB. A punched hole, `MADV_REMOVE`, `O_TRUNC`, a rename over the file and the last unmapping
of a deleted one each cost 1.4 ms, against 7 to 11 natively on a loaded machine. A sparse file, a second truncation and the first of two
names cost nothing, as natively. Two guests did 400 drawn stores, loads, holes, truncations, forks and drops on files in `/dev/shm`,
`/run`, memfds and the disk, and one was killed. The digest was the same through five resumes on three agents.
