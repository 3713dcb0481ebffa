# Calls to the vsyscall page failed in a VM

**Cause:** a VM's processes inherit the worker's filter, which turns them into SIGSYS, and User-mode Linux killed a
program for that.

**Fix:** the kernel makes the call, in simulated time. It does the same for the fault that a host without that page
gives, which no test here reaches.

**Test:** `test_the_vsyscall_page_tells_simulated_time`. **Cost:** none.

**Tries at breaking it:** a misaligned entry and a read of the page are faults. A bad pointer returned `EFAULT` where
Linux raises `SIGSEGV`; that is mended, and `test_a_bad_pointer_to_the_vsyscall_page_is_a_fault` shows it.
