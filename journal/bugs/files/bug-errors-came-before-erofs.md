# Other errors came before `EROFS`

**Showed as:** on a read-only mount, removing a missing file gave `ENOENT`, and renaming a file to itself worked. Root could also set a `trusted.` attribute there, and so change the mount.

**Found by:** a tester of mounts. Trying about 600 calls beside a VM gave the full list, of 57.

**Cause:** the mount was checked along with the folder's permissions, after the name had been looked at. Linux asks the mount first.

**Fix:** so do we. `protected_hardlinks`, which the known issue also named, is off in a VM too, as it is in Linux until a distribution sets it.

**Test:** `test_errors_come_in_the_same_order`. Its first draft passed without the fix, since it looked for the mount in the wrong folder. It now checks one of Linux's answers too.

**Cost:** none.
