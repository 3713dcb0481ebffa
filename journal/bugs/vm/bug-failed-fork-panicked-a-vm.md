# A fork that failed for lack of memory panicked a VM

**Showed as:** PostgreSQL with 80 clients in a VM of 128 MiB failed the run with "Kernel mode fault at addr 0x40e".

**Cause:** a fork that fails halfway leaves a marker in the child's tree of mappings. User-mode Linux walked that tree to flush the
child's page tables, and took the marker for a mapping.

**Fix:** it flushes the whole address space, with no walk. That server is now killed for its memory, as the guest's Linux decides.

**Test:** `test_a_fork_that_finds_no_memory_fails`.

**Failed tries and cost:** no cost. A system call that runs out of memory as it fills a page looked as if it could panic too, or write
to a page that it shares. Two tests with a read into such pages showed neither, so that code is unchanged.

**Tries at breaking:** the conformance programs that fork, PostgreSQL, and a fork beside generated code ran as before. Reading the code
that was left unchanged found that [a call's write could be dropped](bug-vm-dropped-what-a-call-wrote.md), and it now checks a page again after a fault.
