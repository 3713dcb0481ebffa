# Python and Java aborted the worker before Linux 6.7

**How it showed.** With those kernels' rule preloaded, a shared mapping of a host's file failed. No such kernel was tried.

**Cause.** A sealed file cannot be mapped shared there through a descriptor that is open for writing.

**Fix.** The copy is opened again for reading only.

**Test.** `test_a_hosts_file_can_be_mapped_shared_under_the_seals_of_linux_before_6_7`.

**Cost.** None measured.

**Tries at breaking:** by a tester of the fix, model-run. With the old rule preloaded: Java, a VM, and Python that forks with
shared, executable and private mappings, on two workers and across a host's crash. The digest was that without the rule. A real
kernel of that age has still not been tried.
