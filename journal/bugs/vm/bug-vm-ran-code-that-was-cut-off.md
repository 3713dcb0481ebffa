# A VM went on running code that `truncate` had cut off

**Showed as:** after `truncate` cut into a page of mapped code that had run, a VM still ran the old bytes.

**Found by:** a tester of [a VM's translations](bug-vm-computes-for-free.md).

**Cause:** a file's translations were dropped when it was opened for writing. `truncate` zeroes the rest of a page without opening it.

**Fix:** they are also dropped when its size is set.

**Test:** `test_code_that_is_cut_off_its_file_no_longer_runs`.

**Failed tries and cost:** none.

**Tries at breaking:** by a tester, model-run. Code that had run 300 times was changed by `O_TRUNC` on a read-only open, a cut and regrowth, another
process's `truncate`, `ftruncate`, a punched hole, `pwrite`, `splice`, `copy_file_range` and a second mapping. For files and memfds, shared and
private, both kinds of guest gave the native answers under `free` and `modelled`.
