# Ordinary settings of a host's memory failed a run, and the message blamed others

**How it showed.** With the legacy address layout, every run was refused in the name of `vm.mmap_min_addr`. So were five in six where a container forbade `personality` and `vm.mmap_rnd_bits` was 32.
`vm.overcommit_memory=2` was blamed on `ulimit -v`.

**Cause.** Slots need the addresses from 4 to 124 TiB, and such hosts put the worker's libraries among them. The worker also reserved 12 GiB of anonymous memory that it never used, which a host that does not overcommit counts in full.

**Fix.** The worker already started again without randomisation, and now drops the legacy layout too. If it may not, it starts again until its libraries lie clear, up to 100 times; one start in four does.
Large reservations are sparse files in memory, which count only as they are used. One function names the limit behind a refusal.

**Not mended.** `vm.legacy_va_layout=1` holds for every process, so it is named. Shifting the slots to leave a gap at its libraries would also need a hole in the addresses that roaming processes own and that forks leave out.

**Tests.** `tests/e2e/machine/test_addresses.py`. Both sysctls are global, so they were not tried themselves. A preloaded library stands in for unlucky addresses, and `ulimit -d` for the host that does not overcommit.
