# AVX-512's registers were lost or ignored

**How it showed.** A loop in an upper lane was taken for a spin. Of 24 user-level threads, some summed wrongly. A rewritten
`rdtsc` cleared the registers.

**Cause.** Looks for a spin hashed only 256 bits. Only 16 states were kept aside for signal frames. Code that ran in place
saved them only at a signal.

**Fix.** They are hashed, they go in the signal frame itself, and every way out of a guest's code saves them, system calls
included.

**Test.** `tests/conformance/machine/avx512_state.c`. It checks nothing on a host without AVX-512.

**Cost.** One more `xsave` at each call of a `free` or `measured` guest. A frame is 1,600 bytes longer while those registers
hold anything.

**Tries at breaking it.** A handler that changed `zmm20` ran on alternate stacks of 2, 4 and 8 KiB, under `modelled` and `free`. As on Linux, the first ended in
`SIGSEGV`, and with the others the register came back and nothing below the stack changed.
