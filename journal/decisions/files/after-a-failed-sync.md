# After a failed sync

**The problem.** Linux keeps pages that it could not write as clean, and reports that once. A later command cannot know of it: the one that was told may have been killed, and a failing disk takes no mark.

| option | outcome |
| --- | --- |
| Drop the file from memory when its sync fails, as agents do | A schedule showed output that had been shown turn into zeros. It also misses a failure that another process was told of. |
| Drop the whole folder from memory when it is taken up, and mend it from the hosts | On a thin loop device, XFS then gave zeros, but ext4 gave EIO until the blocks were written again. `resume` failed, and a study's failed 600 times. |
| Make a study's unsynced runs again | It loses finished runs when a study is merely killed. |
| **Read each part from memory, drop it, read it from the disk, and write back what differs** | One `resume` left the run, and all eight of a study's runs, whole after a remount. |

What has left memory meanwhile is ordinary damage, which checksums find.

**Cost.** Each command that locks a folder reads it twice, once from the disk. Holes are skipped, and so is the part of each tape that the manifest of a run on several hosts names. It was not timed.
