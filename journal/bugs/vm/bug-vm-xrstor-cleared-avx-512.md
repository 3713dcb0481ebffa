# A VM's lazy binding lost half of an AVX-512 argument

**Showed as:** a program passed eight ones in a `__m512d` to a library that adds them up. The first call gave 4 and the second 8. Linux, a process guest and 0.4.0's VM gave 8 for both.

**Found by:** a review of [the fix that hid the host from `xsave`](bug-vm-programs-read-the-hosts-rdrand.md), which caused it (model-run).

**Cause:** `xsave` now stored only x87, SSE and AVX, but `xrstor` still ran with the program's mask. The dynamic linker asks for AVX-512 whatever `cpuid` says, and
a CPU clears what is asked for and was not saved. A process guest's linker is told to use `fxsave`.

**Fix:** a translation gives `xrstor` the same three components, so the other registers stay as they are.

**Test:** `test_lazy_binding_keeps_an_argument_in_an_avx_512_register`, on a host that has AVX-512.

**Failed tries and cost:** none.

**Tries at breaking:** by its author. Five forms of address, an area that faults, and 200 signals in a loop of `xrstor`, calls and `ret 8` left registers and flags as on Linux.

By a tester of the fix, model-run: eight forms of address, each with eight masks, and areas that were protected or unaligned. Registers and flags were as on Linux.
