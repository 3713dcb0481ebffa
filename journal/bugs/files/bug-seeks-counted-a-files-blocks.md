# Each seek counted its file's blocks

**How it showed.** A program that wrote 30,000 scattered pages with `lseek` and `write` was stopped after 40 s of wall time. It takes 0.4.0 0.9 s. No release had this.

**Found by:** a review of the fix for [a guest's holes](bug-wrong-facts-about-files.md) (model-run).

**Cause.** `st_blocks` came from a walk over the file's runs of pages, and `lseek` gets the size from the same description as `fstat`.

**Fix.** A file keeps the set of its pages that hold data or are reserved, and so their number.

**Test.** `test_seeks_in_a_file_of_many_holes_do_not_hold_up_the_run`.

**Failed tries and cost.** None failed. Each run of pages takes one more entry in the arena.

**Tries at breaking:** by a tester of the fix, model-run. Through 150 random writes, punched holes and truncations, `SEEK_DATA` and `SEEK_HOLE` answered as in a VM. The VM's `st_blocks` ended one page
higher, probably for its file system's index of extents.
