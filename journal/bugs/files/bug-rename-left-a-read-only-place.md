# A rename took a file out of a read-only mount

**Showed as:** with `.:/app` and `./src:/view:ro`, `mv /view/a /app/src/b` removed `a` in a process guest. A VM and 0.9.0 kept it.

**Found by:** a tester of inputs (model-run).

**Cause:** a folder that is mounted twice lies in the mount by which it was last reached. A rename's second walk so changed the mount of its first.

**Fix:** `rename` notes the first mount before the second walk, and gives `EXDEV` if the two differ. So does `link`, which crossed in the same way.

**Test:** `test_no_file_is_renamed_out_of_a_read_only_place` and `test_no_hard_link_crosses_between_two_places`.

**Failed tries and cost:** none tried.
