# A mapped file's pages were lost to a program once a neighbour had been code

**How it showed.** A program made one page of a mapped file executable, and then writable again. Its first load from another page was killed with `SIGSEGV`, unless the guest had been restored in between.

**Found by:** a tester of guests, and a review of the prices of faults on shared memory (both model-run).

**Cause.** The two regions were joined again, as one that has been code. Loads from such a region are not watched, but the host still withheld them from the part that had not been.

**Fix.** Where loads are watched, the two stay apart. `mremap` can join them too, so it sets the host's protection afresh.

**Test.** `test_pages_that_await_their_first_use_can_be_used_once_a_neighbour_has_been_code`.

**Failed tries and cost.** None failed. At first `/proc/self/maps` showed two lines there, where Linux has one. Now `maps` and `smaps` join the two regions as they list them:
see `test_a_mapping_is_one_line_of_maps_again_once_no_part_of_it_is_code`.

**Tries at breaking:** by a tester of the fix, model-run. The script that showed it passes. Ten guests each drew thousands of mappings, protections, moves, holes and forks, with code allowed anywhere. None changed its digest through 20 restores.

**Tries at breaking:** by a tester of the fix, model-run. For the joining, `maps` and `smaps` listed the same ranges as in a VM through 1,200 drawn calls of `mprotect` and `madvise`, and a host's
crash changed no digest. Adjacent parts of a file that separate calls of `mmap` made are still two lines where Linux has one, as before the fix.
No fix was tried for that: `test_adjacent_parts_of_a_file_that_two_calls_mapped_are_one_line_of_maps` is expected to fail.
