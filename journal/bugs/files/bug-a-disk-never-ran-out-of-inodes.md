# A process guest's disk never ran out of inodes

**Showed as:** a store that keeps a file for each object ran on, where ext4 in a VM gives `ENOSPC`. `statfs` made up a count from the free blocks.

**Found by:** a tester of disks.

**Cause:** inodes were not counted.

**Fix:** both kinds of guest take the number of inodes from one function, which follows mke2fs. A node that the guest has made takes one while it has a name or is open. An event that shrinks the disk takes none away.

**Tests:** `test_a_disk_runs_out_of_inodes` and `test_a_power_loss_gives_inodes_back`, each beside a VM.

**Cost:** a scenario with very many tiny files on a small disk now needs a larger `disk.size`, as it would on ext4.
