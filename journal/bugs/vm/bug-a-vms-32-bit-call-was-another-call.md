# In a VM, `int $0x80` made another call than the one that it named

**Found by:** a tester of VMs, who compared about seventy small programs with their runs on the host.

**Showed as:** the 32-bit `getpid` returned `EBADF`, and the 32-bit `write` returned `EFAULT`. Nothing warned. On a host without 32-bit calls the same program would have faulted, so the result also depended on the host.

**Cause:** the host reports both ways into the kernel with `SIGSYS`. The board took each for `syscall`, with the numbers and registers of 64 bits.

**Fix:** such a call is a protection fault at its instruction, as in a process guest and on a Linux without 32-bit calls.

**Test:** `test_a_32_bit_call_faults_as_on_a_linux_that_has_none`.

**Cost:** none.
