# A killed VM's kernel ran on, and tearing struck what was synced or never written

**Showed as:** under `crash: torn`, a kill during `open(O_RDWR)` of an image's file zeroed half of it. A kill during a linked fsync and rename lost both versions. Data that a synced
`FALLOC_FL_ZERO_RANGE` had wiped came back in half of the sectors.

**Found by:** a tester of guests' state (model-run).

**Cause:** [the first design](../../decisions/files/disk-faults.md) let the kernel run on after the kill and sync, and then undid half of the written sectors. Work in flight finished meanwhile, so the journal kept
renames and extents that a real power loss would never have committed without their data.

**Fix:** the kernel gets no further. At the instant of the loss it only lists ext4's dirty pages and extents, with no lock and no time passing. The worker tears the disk's unflushed writes, and draws
which other unsynced sectors are kept. A second kernel, with no programs, lets ext4 recover, and writes those sectors into the files that survive, by inode and generation.

**Test:** `vms/test_vm_power_loss.py`. One test draws writes, syncs, wipes and truncations through 15 kills, and allows each sector only what it has held since its last sync.

**Failed tries and cost:** two designs were weighed and not built. Freezing programs' tasks while the kernel syncs deadlocks on one that holds a journal handle, and leaks through work queues.
Writing the running transaction's blocks in place is unsound while a handle is open. A torn kill now costs one more boot of wall time. A VM no longer keeps its unsynced names or a
grown file's whole length, which is how ext4 and process guests behave. Digests change.
