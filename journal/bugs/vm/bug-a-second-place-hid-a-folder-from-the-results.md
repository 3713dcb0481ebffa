# A second place hid a VM's folder from the results

**Showed as:** a Compose service of `kind: vm` mounted `./src` and also `./src/data`. The results had `src` without its `data`. An existing test caught it before any release.

**Cause:** for working folders on further disks, the export had begun to leave out every volume by its inode as the guest sees it. A second place is a bind mount, so its inode is that of the folder in its first place.

**Fix:** a second place is not left out so.

**Test:** `compose/test_mounts_of_a_project.py`.
