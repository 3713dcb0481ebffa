# A VM's programs had only 512 GiB of address space

**Showed as:** `java -XX:+UseZGC -version` failed in a VM with "Failed to reserve enough address space". It runs as a process guest.

**Found by:** a tester of VM guests, model-run.

**Cause:** the VM's kernel gave each program 512 GiB of addresses, and ZGC reserves terabytes.

**Fix:** its page tables have four levels, as User-mode Linux has from 6.13 on, and programs get nearly 64 TiB. The translations lie above that.

**Test:** `test_a_program_may_reserve_terabytes_of_addresses` reserves 2 TiB. By hand, Java 17 now starts with ZGC under both models.

**Failed tries and cost:** none failed. Keeping the directory of translated pages small was not tried: V8 puts code at random addresses, and each jump
to a page outside it would be a stop. So it takes 128 GiB of addresses in each host process, in place of 1 GiB, and no more memory. Programs' addresses change.

**Tries at breaking:** by a tester of the fix, model-run. 120 VMs with ten programs each ran on one host. The host's limit on the stack, up to `unlimited`, changed no digest.
See also [the random maps and moves](bug-vm-kept-pages-that-were-replaced.md).
