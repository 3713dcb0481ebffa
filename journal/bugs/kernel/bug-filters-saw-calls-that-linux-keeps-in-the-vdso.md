# A seccomp filter saw clock calls that Linux keeps in the vDSO

**How it showed.** A filter that refused `clock_getres` and `clock_gettime` made libc's `clock_getres`, and a read of `CLOCK_TAI`, fail. On Linux neither enters
the kernel, so a list of allowed calls need not name them. No real program was seen to die of it.

**Found by:** a tester of [the fix that brought filters](bug-open-mpi-5-and-openssh-10-do-not-work.md) (model-run).

**Cause.** Our vDSO left both to the kernel, which until then had cost only time.

**Fix.** It serves the clocks that Linux's does, and their resolution.

**Test.** `conformance.process.filters_and_the_vdso`. It was not run on Linux: the clocks are those of its `include/vdso/datapage.h`.

**Tries at breaking,** by a tester of the fix (model-run): 22 clock ids, through the vDSO and as calls, succeed and fail as in a VM, except the two alarm clocks, which that VM
lacks. `CLOCK_TAI` follows a step of `clock.offset` both ways of reading it.

**Cost.** Those calls take less virtual time, so a run that makes them has a new digest.
