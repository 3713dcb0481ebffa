# A mapping of a cold file pays for all its pages at once, or never

**Open.** `test_disk_waits.py::test_a_mapping_pays_for_the_pages_that_are_read` is expected to fail.

**How it shows.** On a disk of 125 MB/s, mapping a cold file of 100 MiB to read three bytes takes 843 ms, for Linux's 2.
Scattered reads of a mapping that is larger than the cache take no disk time, where 5,000 take Linux 3 s.

**Cause.** The simulator does not see loads from a mapping, so `mmap` reads up to half the cache's size and nothing is read later.

**What a fix needs.** None has been tried. Uncached stretches must be mapped with no access, and a fault there must put its
thread to sleep outside any call. Which stretches are closed must be the same after a restore, follow evictions in every
process, share the pages' protections with the watches on stores and code, and stay within the host's limit on mappings.
