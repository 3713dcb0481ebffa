# An instruction of over 15 bytes raises `SIGILL` under `cpu: modelled` (open)

**How it showed.** `rdtsc` behind 14 prefixes raised `SIGILL` in both kinds of guest. Natively and under `cpu: free` it raises `SIGSEGV`.

**Found by:** a tester of [the fix for prefixes](bug-vm-faulted-on-a-prefixed-rdtsc.md), model-run.

**Cause.** Not traced. Probably the translators take whatever they cannot decode for an unknown instruction.

**Fix.** None was tried.

**Test.** `test_an_instruction_of_16_bytes_raises_sigsegv` passes under `free`, and is expected to fail under `modelled`.
