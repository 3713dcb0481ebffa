# Open MPI 5 and OpenSSH 10's server did not work

**How it showed.** Open MPI 5 failed in `MPI_Init`, unless `PMIX_MCA_gds=hash` was set. OpenSSH 10.5's `sshd` dropped every connection.

**Found by:** a run of the compatibility table with newer builds (model-run).

**Causes.** PMIx picks a hole in `/proc/self/maps` and hints at it for 8 KiB of shared memory. We ignored a small hint far from the other mappings, and
the hole can lie below the slots, where nothing could be mapped. And `sshd` insists on a seccomp filter, which a process guest refused.

**Fixes.** A hint for a shared mapping now makes its process [roam](../../decisions/machine/roaming-processes.md), and such a process also has the addresses from 1 TiB up.
A small private hint is still ignored, or every Go and node program would leave the worker.

Filters are checked and run as on Linux, before the first attempt at each call. Accepting one and not running it would have been enough for `sshd`, but untrue.
Strict mode is a filter that allows four calls, and kills with `SIGKILL`.

**Tests.** `test_needs_of_newer_programs.py`, `conformance.machine.shared_hints` and `conformance.process.seccomp`. By hand, with conda-forge's builds: a login to
OpenSSH 10.5, and Open MPI 5.0.11 with three ranks in each of 12 guests. Both failed before. A VM ignored that hint while it lay beyond
its addresses. [It now has 64 TiB](../vm/bug-vm-has-too-few-addresses.md), so the test of the hint runs there too. By hand, three ranks of Open MPI 5.0.11 work in a VM.

**Cost.** A program that used to go on without its filter now has it, and dies of a call that the filter forbids, as on Linux.

**Tries at breaking,** by a tester of the fix (model-run): `man`, `apt`'s methods, `ctags` and OpenSSH 9.6 work under their filters. Traps, addresses of calls, an exec in a thread and
killed threads gave one digest with and without `rewrite_calls`. [Two clock calls](bug-filters-saw-calls-that-linux-keeps-in-the-vdso.md) met the filter wrongly.
The vsyscall page, `restart_syscall` and `rdtsc` in strict mode were [mended later](bug-filters-missed-calls.md). So were [private hints](bug-small-hints-were-ignored.md).
