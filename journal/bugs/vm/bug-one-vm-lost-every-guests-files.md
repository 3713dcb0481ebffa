# One VM's trouble lost every guest's files

**Showed as:** after `disk.errors` had shut a VM's ext4 down, the run failed with nobody's files. A VM that had failed
left none, with no word.

**Cause:** only the running kernel was asked for the files, and its failure escaped as an exception that ended the
worker on every retry.

**Fix:** init skips and reports an entry that it cannot read. If it reports one, fails or hangs, a fresh boot mounts
only the disk and hands back what is missing. What that cannot read becomes a warning. A program that cannot start fails
the run without cutting the VM's power, so its unsynced files come back as a process guest's do.

**Not chosen:** always syncing and reading from a fresh boot is simpler, but would lose what is only in the page cache
when the disk has failed.

**Tests:** the first four of `test_vm_disks.py`, and `FileIntake.*` for a kernel that stops within a file. **Cost:** one
more boot for such a VM, and a hash in memory for each file.

**Tries at breaking it:** files came back from a VM that was paused at the end with 300 signals waiting, from one with
11 MB unsynced on a disk of 1 KB/s, and from one with a FIFO, a device, a mount, a closed folder, a sparse file of 9 GiB
and a name with a newline.
