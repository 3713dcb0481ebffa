# A VM's programs ran on the host when its kernel died

**Showed as:** after Ctrl-C or a recovery, a guest's `mkdir` or `unlink` had acted on the host's own files.

**Cause:** a VM's programs are host processes whose calls are caught only while they are traced. When a tracer dies,
Linux lets them go a moment before it sends their parent-death signal.

**Fix:** `PTRACE_O_EXITKILL`, set before any of the guest's code runs. Process guests' host processes do not have the
fault: Syscall User Dispatch belongs to the process itself and needs no tracer.

**Test:** `test_programs_do_not_run_on_the_host_when_their_kernel_dies`, for both kinds. With the option taken out of
the kernel it failed 5 times of 5. It is still a race, which 200 programs on other cores than the kernel's make likely.

**Wrong guess:** the test's first version never failed. Its programs had not yet called `mkdir`, so once let go they
died of a page fault in the dynamic linker. **Cost:** none.

**Tries at breaking it:** 200 programs that make a folder were freed from their core, and then the worker was killed, or
the command got SIGINT or SIGKILL, three times each. All ended, and no folder appeared on the host.
