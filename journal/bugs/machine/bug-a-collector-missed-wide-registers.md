# A collector missed the pointers in AVX-512's registers

**Showed as:** under `cpu: measured` on a host with AVX-512, the Boehm collector freed live objects, and the run completed with a wrong total.

**Found by:** a tester of guests (model-run).

**Cause:** a signal's frame had those registers just after a marker of 4 bytes. The collector scans whole words, and glibc's `memmove` may hold a pointer nowhere else.

**Fix:** such a frame has Linux's layout, size and marks.

**Test:** `test_a_pointer_in_the_last_vector_is_a_whole_word_of_the_frame`.

**Failed tries and cost:** none.
