# A VM asked its host for mappings that hosts treat differently

**How it showed.** A root program mapped the page at 4,096 and wrote to it, which worked only because the host's user was root.
Programs' host processes also had mappings that could be executed and not read, as every page of a forked child has at first.

**Cause.** Root is exempt from `vm.mmap_min_addr` in the guest, and an unprivileged host then refuses the mapping on every retry.
User-mode Linux takes reading away from a page that it has aged, and leaves executing. Only a host with protection keys can
enforce that, so whether the guest's kernel saw a fault would depend on the host. Both effects were read from the source: neither
an unprivileged host nor one with such keys was tried.

**Fix.** Nobody may map the lowest 64 KiB. An aged page stays readable, as it always was on hosts without protection keys.

**Test.** `test_a_vm_needs_no_mapping_that_hosts_treat_differently` in `test_vm_hosts.py`, which reads the host's list of mappings.

**Failed tries and cost.** None. Programs that need page 0, such as DOS emulators, do not run in a VM.

**Tries at breaking.** As root with `vm.mmap_min_addr: 0`, `mremap`, `shmat` and a mapping across the limit were refused. But
a `MAP_GROWSDOWN` stack grew below it. That is now a `SIGSEGV`: `test_no_sysctl_lets_a_stack_grow_into_the_lowest_pages`.
