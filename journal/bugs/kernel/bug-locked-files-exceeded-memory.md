# A guest could lock more of a file than its `memory`

**Showed as.** `mlock` of 96 MiB of a file succeeded in a guest of 64 MiB. And two adjacent mappings of one open file were two lines of `maps`.

**Found by:** a comparison with Linux.

**Cause.** The limit left out the cache, although the cache cannot give up locked pages. `maps` joined only the parts of one call's mapping.

**Fix.** Pages that `mlock` holds count against `memory`, and for the choice of the process to kill. `maps` joins by the open file.

**Test.** `test_a_guest_cannot_lock_more_of_a_file_than_its_memory` and `test_adjacent_parts_of_a_file_that_two_calls_mapped_are_one_line_of_maps`, which were expected to fail.

**Failed tries and cost.** While a guest with `memory` has locked files, each count of pages walks its mappings. Pages under `MLOCK_ONFAULT` still do not count.
