# A VM gave an MMX instruction's x87 exception the number of SSE's

**Showed as.** With an x87 exception pending and an old unmasked flag in `mxcsr`, a handler was told of trap 19 at `emms`, and not 16.

**Found by:** a review of an earlier fix.

**Cause.** The host gives only the signal, so the kernel goes by the instruction, and it knew only the x87's own.

**Fix.** It knows MMX's too, and asks whether an x87 exception is pending, since `cvtps2pi` can raise either.

**Test.** `test_a_vms_handler_is_told_which_unit_trapped_when_both_have_flags`, which runs each case on the host too.

**Failed tries and cost.** None.
