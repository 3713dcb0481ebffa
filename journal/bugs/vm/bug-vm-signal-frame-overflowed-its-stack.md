# A signal's frame in a VM overwrote the memory below a small alternate stack

**How it showed.** A program took a signal on a stack of `sysconf(_SC_MINSIGSTKSZ)` bytes, and the memory below that stack
changed, with no fault.

**Cause.** Frames had grown by 1.8 KB to hold the AVX-512 registers. User-mode Linux neither tells programs a frame's size nor
checks that it fits.

**Fix.** As on x86, programs get `AT_MINSIGSTKSZ`, and a frame that would leave the alternate stack is a `SIGSEGV`.

**Test.** `test_a_signals_frame_fits_the_least_stack_and_overflows_none` in `test_vm_programs.py`, at 16 alignments.

**Failed tries and cost.** None. A fixed stack of 2 KiB is too small, as it is on a machine with AVX-512.

**Tries at breaking.** Two nested signals on stacks of one and a half and of three frames, signals nested without end, and
`SS_AUTODISARM` with too little and just enough room. Each ended as on the host's Linux, with nothing overwritten.
