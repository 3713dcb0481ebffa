# Freeing a file in memory, or dropping one from the cache, took no time

**How it showed.** Deleting or truncating 64 MiB in `/dev/shm` or a memfd cost 0.02 ms or less, and 14 ms natively.
`POSIX_FADV_DONTNEED` of as much cost 0.01 ms, and 3 natively.

**Found by:** a tester of [the fix for files on the disk](bug-freeing-cached-pages-was-free.md) (model-run).

**Cause.** Only deleting or truncating a file on the disk was charged.

**Fix.** These pay the same quarter of `file_page` for each page. A memfd's pages that were only ever stored to through a mapping
are not counted.

**Test.** `tests/e2e/test_freeing_pages.py`.

**Failed tries and cost.** None. Runs that free such pages have other times and digests than before.

**Tries at breaking:** model-run, with 32 MiB. A punched hole, `MADV_REMOVE`, `O_TRUNC`, a rename over the file and the last unmapping
of a deleted one each cost 1.4 ms, against 7 to 11 natively on a loaded machine. A sparse file, a second truncation and the first of two
names cost nothing, as natively. Two guests did 400 drawn stores, loads, holes, truncations, forks and drops on files in `/dev/shm`,
`/run`, memfds and the disk, and one was killed. The digest was the same through five resumes on three agents.

**Still open,** with tests in `tests/e2e/test_remaining_costs.py`:

- A memfd's pages are also freed for nothing if they came from `fallocate`, or from loads through a mapping: 0.015 ms, against 7.
- The quarter is rounded down in each call, so a call that frees up to three pages pays nothing for them.

**A lead that was not followed.** A tester (model-run) saw the unmapping of a populated memfd of 32 MiB cost anything from 0.003 to 12.6 ms under `modelled`, on 0.4.0 too.
