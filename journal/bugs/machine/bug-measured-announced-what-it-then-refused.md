# Under `cpu: measured`, instructions that `cpuid` announced raised `SIGILL` by chance

**Showed as:** on an Intel host with RTM, glibc's lock elision ran for a few milliseconds and then died.

**Found by:** a tester of guests, a model.

**Cause:** a thread that computes for long is run from translations for a while, to see whether it spins. Those refuse RTM, protection keys, AMX and the instructions that wait.

**Fix:** at such an instruction the look ends, and the host's CPU runs it or refuses it.

**Test:** `test_announced_instructions.py`. It shows the bug on a host that has any of RTM, protection keys, `umonitor` and `monitorx`.

**Failed tries and cost:** none.
