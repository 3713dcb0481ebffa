# A container's restart kept too much, or failed

**Showed as:** it found its System V objects and changed host name, and in a VM its POSIX queues. A VM whose working folder was a `tmpfs` with a secret failed the run. A file in place of a twice-mounted volume killed the worker. Also, a VM ignored `corrupt` in a read-only mount, and a shared mapping of its mounted file missed later writes.

**Found by:** a tester of guests (model-run).

**Cause:** a restart renewed only the mounts in memory, a VM's `chown` entered other mounts, and the export took whatever was at a volume's path for a folder. The overlay copies a file at its first write, which a read-only mount refuses and mappings do not follow.

**Fix:** both kinds clear IPC objects and the name. A volume keeps its folder if a file takes the first place. A VM copies through a writable mount of its own, and its kernel moves shared mappings to the copy.

**Test:** `vms/test_vm_mounts.py`.

**Failed tries and cost:** copying a file when it is mapped was weighed, but a large data set that is only read would then fill the disk. A restart still keeps additions to `/etc/hosts`.
