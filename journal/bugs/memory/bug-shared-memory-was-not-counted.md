# Shared memory did not count against `memory`

**Found by** a reader of the known issues.

**How it showed.** A process filled 200 MiB of shared anonymous memory under `memory: 128MiB`, and lived. A VM killed it.

**Cause.** Only files in a mount took room. Anonymous mappings, System V segments and `memfd` lie in none. And the page cache made way for
neither kind.

**Fix.** Their pages are counted in a room of their own, which has no size. The cache makes way for all files in memory. The victim is
chosen by its private pages and the shared ones that it has used, as on Linux.

A scattered mapping is usually thinned, so that one fault stands for a stretch of pages. That estimate could kill a sparse program, so
under a limit every first use of a page is seen, as in a tmpfs.

**Test.** `memory/test_shared_memory_beside_linux.py`.

**Cost.** A guest with `memory` whose shared memory did not fit is now killed, and one with files in memory has a smaller cache. Widely
scattered first uses of shared memory take more wall time under a limit.
