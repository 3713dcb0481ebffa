# A VM's program kept pages that it had replaced

**Showed as:** a program moved a sparse mapping onto a full one with `mremap`. It then read the old bytes where there should have been zeros. Its stores
there went to pages that the kernel had freed, and it died of `SIGSEGV`.

**Found by:** a review of the fix for [too few addresses](bug-vm-has-too-few-addresses.md), model-run.

**Cause:** User-mode Linux marks a page table's entries, and tells the host of them just before the program goes on. When a table is freed, the entry above it
has the mark. A call that then made a new table in that place wiped the mark, so the host kept the old pages. Any call that unmaps and then fills only a part could do it.

**Fix:** a new table's entries inherit the mark, at every level.

**Test:** `test_pages_that_a_move_replaces_are_gone`.

**Failed tries and cost:** none.

**Tries at breaking:** by its author. Twelve VMs each made 400 random maps, moves, unmaps, protections and forks across the edges of page tables, half of them beside
a second thread, and checked their pages against a model. All agreed.

By a tester of the fix, model-run: threads made 7,200 random maps, moves, unmaps, protections, `madvise` calls and forks, of 4 KiB to 1 TiB, under both models. After each they
read pages and ran their code, and checked that what was gone faulted. Nothing was wrong.
