# A VM's wild pointers read the host's stack and clock

**Showed as:** a program that read near 0x7ffffffff000 got no fault, and its run had a new digest each time. Lower down it found the host's time. A store to 2^46, which is a null pointer with one bit flipped, changed the kernel's memory.

**Found by:** a tester of guests, a model.

**Cause:** a program's host process is a copy of the kernel's, and User-mode Linux unmaps only the program's own range from it. Its stub lay just past that range.

**Fix:** all is unmapped but the command line, the stub and the translations. The rest of the command line's page is wiped, and the stub now lies beside the translations.

**Test:** `test_vm_wild_pointers.py`.

**Failed tries and cost:** the translations and the stub can still be reached, and an expected failure shows it. Translated code must run there, and must write its count of work.
To stop that needs a check before every load and store, as [process guests have](../../decisions/machine/fencing-loads.md). It was not built: no flipped bit, stale address or small offset leads there.
The first fix unmapped the command line too. `ps` then showed none for a VM's programs, and an outside case that finds them by it could not be set up.
