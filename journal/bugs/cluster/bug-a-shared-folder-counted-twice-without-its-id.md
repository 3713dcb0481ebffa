# A shared folder counted as two archives once its id was removed

**Found by:** a developer, by reading.

**Showed as:** the hosts removed records that only one folder had. The error for a damaged id advises removing it, so no misuse was needed.

**Cause:** the folder got a new id, while the shelf still listed the old one for the other machine. Seen from one machine, that is just what a copy looks like.

**Fix:** the folder keeps its earlier ids as the names of empty files. A new id also replaces those ids on the shelf, until the other machine's `free` shows that it still finds the old one. Telling a copy by inode or change time was rejected, since sshfs reports neither truly.

**Test:** `Age.OneFolderIsOneArchiveFromWhereverItIsSeen`.

**Cost:** a copy counts only after one more `free` of its original.
