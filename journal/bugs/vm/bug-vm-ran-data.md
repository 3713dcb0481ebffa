# A VM ran whatever could be read

**Showed as:** a jump into data or the stack ran it, where Linux raises `SIGSEGV`. A program that takes its code's permission away to be
told of its next use was never told.

**Found by:** the tests of [a VM's translations](bug-vm-computes-for-free.md), which had it as an expected failure.

**Cause:** User-mode Linux had no bit for execution in its page tables, and made the heap and the stack executable.

**Fix:** a spare bit forbids it, and reaches the host's mappings and the translations. A fetch's fault needs `VM_EXEC`. The translation of an
instruction across two pages first looks for the second in the directory, which holds only pages that may be run.

**Tests:** `test_vm_memory.py`, under both CPU models.

**Failed tries and cost:** none failed. An instruction across two pages takes a few more of the host's.

**Tries at breaking:** by a review of the fix, model-run. Instructions across a page's edge, with the next page closed, unmapped or dropped, faulted
as on Linux, and `READ_IMPLIES_EXEC` worked. Ten threads rewrote code through five kinds of mapping under a 97 µs timer, and every answer was right.
Node, Go, Java with three collectors, Valgrind and `gcc` gave their native answers. But code that had run was still run after `truncate` had cut into
its page.
