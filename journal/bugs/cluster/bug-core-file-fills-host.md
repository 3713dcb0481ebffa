# A core file made the host supply all of a program's shared memory

**How it showed.** A program that mapped 3 GiB, used one page and aborted took 3 GiB of the host, while the clock stood
still.

**Cause.** The core file's writer read every page of a file's mapping, and reading a hole in shared memory allocates it.

**Fix.** It reads only where the mapped file has data, and a private mapping's own pages.

**Test.** `test_a_core_file_costs_only_the_shared_memory_that_was_used` in `test_guest_kernel_limits.py`.

**Failed tries and cost.** None.

**Tries at breaking it.** gdb read 17 strings back from one core: from shared, System V, memfd, `/dev/shm`, `/dev/zero`
and private mappings, at offsets, across pages, past a file's size, after a truncation, and written by a child. All were
right.
