# A VM faulted on an access that was not made

**Found by:** a tester of VMs, by reading the guard against wild pointers. 0.15.0 did not have it.

**Showed as:** `SIGSEGV` from a `rep movsb` of no bytes, from a masked load with an empty mask, and from a gather whose unused element held garbage. The address had to lie near the host's own memory.

**Cause:** the guard probes each address before its instruction. For most wild addresses it then lets the CPU decide, but near the host's memory it cannot, and raised the fault itself.

**Fix:** a probe is skipped if the count or the mask leaves its access out.

**Test:** `test_an_address_of_the_hosts_does_not_fault_until_it_is_reached_for`.

**Still open:** a program that keeps data in `rsp` faults if that happens to be such an address, as one in 2^28 random words is. Accesses near `rsp` have no probes, since it is checked when it is loaded.
Mending that needs a second kind of translation, which probes each push and pop. It was not built.

**Cost:** four more instructions for each repeated string, and seven for each masked access. No price or digest changes.
