# A VM did not put a signal's alternate stack back

**Found by:** a tester of VMs, who compared about seventy small programs with their runs on the host.

**Showed as:** with `SS_AUTODISARM`, only the first signal was handled on the alternate stack. A handler that cleared its frame's pointer to the vector registers killed its program.

**Cause:** User-mode Linux saves the stack's settings in the frame, but never reads them back. It also reads the vector registers through a null pointer, where x86 resets them.

A second search found two more: a signal whose handler had no restorer vanished, and a frame with an impossible `mxcsr` killed its program past any handler.

**Fix:** the first two are done as on x86, and the others raise a `SIGSEGV` that can be caught.

**Test:** the first four cases of `test_a_vm_answers_as_linux_on_x86_does`.

**Cost:** each return copies 24 more bytes, which are charged. So the digest of a VM that catches signals changes.
