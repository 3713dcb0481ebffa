# Emptying old scratch files followed a link

**How it showed.** A symbolic link to a folder was put in a run's `scratch/` on an agent. At the next recovery, the files in that folder were cut to nothing.
No release had this, and simclock makes no such link itself.

**Found by:** a review of the fix for [old files that are still open](../files/bug-removed-file-still-took-its-room.md).

**Cause.** `remove_all` removes a link and leaves what it names. The new walk before it followed none within the folder, but did follow the one that it started at.

**Fix.** Only a real folder is walked.

**Test.** `test_files_that_scratch_only_links_to_are_not_emptied`, which has hard links and inner links too.

**Cost.** One `lstat`.

**Tries at breaking.** A tester (model-run) put a FIFO and five links both in an epoch's folder and beside it: to a file, a link, itself, nothing and `..`.
After a recovery the file was whole, and the digest right.
