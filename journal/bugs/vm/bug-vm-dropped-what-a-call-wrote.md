# A VM dropped what a call had written to a lazily freed page

**Showed as:** a program gave a page back with `MADV_FREE`, as jemalloc does, and then used it again for a `read`. Once the kernel reclaimed
memory, the data had become zeros. Calls also read pages of `PROT_NONE`, where Linux gives `EFAULT`.

**Found by:** a review of the fix for [a failed fork](bug-failed-fork-panicked-a-vm.md).

**Cause:** User-mode Linux reaches a program's memory by walking its page tables, and did not do all that a CPU does there. It did not mark
the page dirty, and asked only whether it was present.

**Fix:** it marks the page, and checks the permission. It also checks again after a fault, since one that finds no memory reports success.
No test has shown that last case.

**Tests:** `test_what_a_call_writes_to_a_lazily_freed_page_is_kept`, and `memory/protection` in `test_vm_memory.py`.

**Failed tries and cost:** none.

**Tries at breaking:** by a review of the fix, model-run. After `MADV_FREE`, a page was written by a futex operation, a direct read and a plain store,
and then paged out. Each write was kept, under both CPU models. Calls on write-only and inaccessible pages gave Linux's answers.
