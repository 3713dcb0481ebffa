# A VM did not put a signal's alternate stack back

**Found by:** a tester of VMs, who compared about seventy small programs with their runs on the host.

**Showed as:** with `SS_AUTODISARM`, only the first signal was handled on the alternate stack. A handler that cleared its frame's pointer to the vector registers killed its program.

**Cause:** User-mode Linux saves the stack's settings in the frame, but never reads them back. It also reads the vector registers through a null pointer, where x86 resets them.

**Fix:** the return from a handler does both as on x86.

**Test:** the cases `other_stack` and `no_vectors` of `test_a_vm_answers_as_linux_on_x86_does`.

**Cost:** each return copies 24 more bytes, which are charged. So the digest of a VM that catches signals changes.
