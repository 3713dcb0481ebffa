# A VM's mapped pages were too cheap

**Showed as:** a first walk over a mapped file took a VM a fraction of a process guest's time, and freeing shared memory took almost none.

**Found by:** [running one kind's tests on the other](../../decisions/kernel/one-kinds-bugs-on-the-other.md).

**Cause:** a fault maps in 16 pages, and the VM's kernel charged only for the fault. It charged for freeing only anonymous pages.

**Fix:** it pays a process guest's prices for both. Private mappings of ELF files are left out, since the price of `exec` stands for them.

**Test:** `test_a_vm_pays_for_mapped_pages_about_what_a_process_guest_does`.

**Failed tries and cost:** none.
