# A VM's programs have only 512 GiB of address space

**Showed as:** `java -XX:+UseZGC -version` failed in a VM with "Failed to reserve enough address space". It runs as a process guest.

**Found by:** a tester of VM guests, model-run.

**Cause:** the VM's kernel gives each program 512 GiB of addresses, and ZGC reserves terabytes.

**Still open:** no fix was tried, since it would change the kernel's layout of memory. Use another collector, or a process guest.

**Test:** `test_a_program_may_reserve_terabytes_of_addresses` reserves 2 TiB. It passes for a process guest, and is expected to fail in a VM.
