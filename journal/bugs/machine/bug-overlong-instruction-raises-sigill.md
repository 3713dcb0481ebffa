# An instruction of over 15 bytes raised `SIGILL` under `cpu: modelled`

**How it showed.** `rdtsc` behind 14 prefixes raised `SIGILL` in both kinds of guest. Natively and under `cpu: free` it raises `SIGSEGV`.

**Found by:** a tester of [the fix for prefixes](../vm/bug-vm-faulted-on-a-prefixed-rdtsc.md), model-run.

**Cause.** Both translators took any bytes that did not decode for an unknown opcode.

**Fix.** They ask the decoder why it failed. An instruction that is too long is a protection fault.

**Test.** `test_an_instruction_of_16_bytes_raises_sigsegv`, for both kinds of guest.

**Cost.** None: only a fault is decoded again.

**Tries at breaking:** by a tester of the fix, model-run: five instructions with 10 to 16 prefixes, within a page, across two and before a closed one. Process guests got Linux's signal in all 105 cases. VMs were not tried.
