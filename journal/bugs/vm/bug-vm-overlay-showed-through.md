# A VM's overlay showed through its mounts and results

**Showed as:** renaming a folder of a mount gave `EXDEV`. A volume at `/tmp` or `/home/guest` was root's. A link at the working folder gave empty results. A container that restarted kept a replaced file in its second place. The host's files had made-up permission bits.

**Found by:** testers of guests and of Compose (model-run).

**Cause:** the results were read from the overlay's layers, in two ways, and not from the tree that a boot builds. That forbade the overlay's redirects. The bits were widened so that every user could read.

**Fix:** a boot for the results builds the same root as any other, and the upper layer only says which names have changed. Redirects are on. The overlay lets everyone read the host's files, whatever their bits. A restart binds second places again.

**Test:** `vms/test_vm_mounts.py`, and `test_a_hosts_file_keeps_its_permission_bits`.

**Failed tries and cost:** the first version had three faults, which a second tester found. With redirects, a mount's parent could be renamed, and took the mount's files from where the next boot looks; that gives `EXDEV` again. A restart went back into a working folder that it had just unmounted. And a second place whose first was gone failed the boot for the results.
