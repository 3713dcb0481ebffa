# Open MPI 5 and OpenSSH 10's server do not work

This is open, and no fix was tried.

**How it shows.** Open MPI 5.0.8 fails in `MPI_Init`, unless `PMIX_MCA_gds=hash` is set. OpenSSH 10.5's `sshd` drops every connection.

**Found by:** a run of the compatibility table with newer builds (model-run).

**Causes.** PMIx picks a hole in `/proc/self/maps` and hints at it for 8 KiB. Linux takes a free hint, but we ignore a small one far from the other mappings.
A VM ignores this one too, as it lies beyond its addresses. And `sshd` insists on a seccomp filter, which a process guest refuses with `EINVAL`.

**Tests.** `test_needs_of_newer_programs.py`, as expected failures. They make those calls, and do not run the programs. The hint is checked natively, and the filter in a VM.
