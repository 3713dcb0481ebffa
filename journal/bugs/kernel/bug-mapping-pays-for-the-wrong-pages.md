# A mapping of a cold file paid for all its pages at once, or never

**How it showed.** On a disk of 125 MB/s, mapping a cold file of 100 MiB to read three bytes took 843 ms, for Linux's 2.
Scattered reads of a mapping that is larger than the cache took no disk time, where 5,000 take Linux 3 s.

**Cause.** The simulator did not see loads from a mapping, so `mmap` read up to half the cache's size and nothing was read later.

**Fix.** Such a mapping starts with no access on the host. A fault on a page that is at hand opens a stretch round it, and the
guest cannot tell. A fault on any other stops the thread, which sleeps until the disk answers. When the cache loses a page of a
mapped file, everything is closed again. So only the cache decides which faults a guest sees, and a restore, which closes
everything too, changes nothing. A page in flight stays closed until a fault has seen it arrive, because the kernel does not
know the instant of the faults that it hides. The kernel's own copies borrow pages, and the call waits afterwards. The two
figures are 1.9 ms and 3.1 s.

**Test.** `test_cold_mappings.py`.

**Cost.** A host fault for each 16 MiB of a cached mapping, and again after each eviction of a mapped file's page. (Closing it
at each sync too made 2,000 syncs of a mapping of 256 MiB take 23 s for 1.2.) A mapping larger than the cache faults at nearly every use. A failing disk can raise `SIGBUS`, as on Linux.

**Private writable mappings** were at first still read at once. Now they are watched too. A page of the process's own needs
nothing of the file, so at a fault on a page that is not cached the host is asked whether the page is one. A checkpoint opens
the mapping while it reads those. `conformance.files.cold_private_mapping` shows it. Code and libraries are still read at once.

**Tries at breaking it** (before private writable mappings were watched). Two processes of two threads, with timer signals and forks, used cold pages at random: directly, by `rep movs`, and through
`write`, `futex`, `sendmsg` and direct I/O. The result was the same in every variation, in 70 mixes with eight restores each, and with 32 MiB of memory, kills
and a host's crash. So it was for SQLite with a mapping, and etcd. Stacks, signal masks and robust locks in cold pages held, as did stopping, killing and
truncating during a wait. What broke is in [bug-stepped-branch-skipped-its-wait.md](../machine/bug-stepped-branch-skipped-its-wait.md).
