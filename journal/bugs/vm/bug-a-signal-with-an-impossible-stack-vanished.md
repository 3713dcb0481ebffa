# A signal with an impossible stack vanished

**Showed as:** in a VM, a signal whose stack lay above the program's addresses ran no handler, and the program went on. Linux sends `SIGSEGV`. A program whose stack pointer had been overwritten died of `SIGBUS` instead.

**Found by:** a tester of the engine, who tried each way of pointing a program's stack at the VM's kernel. 0.16.0 has it too.

**Cause:** User-mode Linux leaves `setup_signal_stack_si` with no error when the frame fails `access_ok`.

**Fix:** it returns `EFAULT`.

**Test:** `test_a_vm_answers_as_linux_on_x86_does[impossible_stack]`.

**Cost:** none.
