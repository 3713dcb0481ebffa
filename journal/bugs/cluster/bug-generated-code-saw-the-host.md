# Generated code under `cpu: free` got the host's random numbers

**How it showed.** Two runs of a program that generated `rdrand` ended with different digests.

**Cause.** Only a process's first 16 changes between writing and running code were searched, and never for `lsl`.

**Fix.** The host lets each page of generated code be either written or run. A page is searched before it may run, and one
with any such bytes runs from translations, as does code in shared memory. The program's bytes are never changed. `cpu:
measured` keeps the old limit, since the work would be charged. `lsl` on a register is rewritten in a file's code too. Its form with a memory
operand is [a bug of its own](bug-doubtful-code-saw-the-host.md).

**Test.** `tests/conformance/machine/generated_telltales.c` and `segment_limit.c`.

**Cost.** A short Java program and a short node program each took twice the CPU time under `cpu: free`.

**Tries at breaking it.** Go, Java, node and Python under `free`, on one core and on three, gave one digest on one host, on three, and across a crash. The
search for `lsl` in files took no data for it in 4 GB of installed programs' and libraries' code.
