# Signal handlers in a VM changed AVX-512 registers

**Cause:** User-mode Linux's signal frame ends after AVX. Its handlers also inherited the rounding mode and the
direction flag.

**Fix:** the frame holds all the state that is saved for a thread, and a handler starts with clean state and flags.

**Test:** `test_registers_start_clean_and_survive_a_signal`, against the same program on the host. **Cost:** frames are
1.8 KB larger, about as on such a CPU.

**Tries at breaking it:** frames with a bad instruction pointer, code segment or state pointer end only their program.
The larger frame [overflowed small stacks](bug-vm-signal-frame-overflowed-its-stack.md).
