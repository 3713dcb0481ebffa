# Freeing a file in memory, or dropping one from the cache, took no time

**How it showed.** Deleting or truncating 64 MiB in `/dev/shm` or a memfd cost 0.02 ms or less, and 14 ms natively.
`POSIX_FADV_DONTNEED` of as much cost 0.01 ms, and 3 natively.

**Found by:** a tester of [the fix for files on the disk](bug-freeing-cached-pages-was-free.md) (model-run).

**Cause.** Only deleting or truncating a file on the disk was charged.

**Fix.** These pay the same quarter of `file_page` for each page. A memfd's pages that were only ever stored to through a mapping
are not counted.

**Test.** `tests/e2e/test_freeing_pages.py`.

**Failed tries and cost.** None. Runs that free such pages have other times and digests than before.
