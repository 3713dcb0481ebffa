# A VM's programs began with the host's vector registers

**Cause:** User-mode Linux takes the registers for `exec` from a child of its own process, with whatever the host's C
library left in them.

**Fix:** they are set to their state at a reset. The error code of a page fault, which told whether the host had the
page in its tables, comes from the guest's tables too.

**Test:** `test_registers_start_clean_and_survive_a_signal`, for the registers. **Cost:** none.

**Tries at breaking.** A program that set `mxcsr`, the x87 control word and stack, two `zmm` registers and a mask register
before its `exec`. The next one began clean, as on the host's Linux. The error code was not tried.
