# Files that a guest was given counted as its report

**Showed as:** a command's check passed although a client was killed before it had written anything, if its volume had files from an image or from another guest, or a text was mounted in its working folder.

**Found by:** a tester of verdicts, and by reading (model-run).

**Cause:** only files from the bundle were known to be given.

**Fix:** own_files.cpp finds each kept file's path in the guest, and asks the mounts, the image and the giver's results whether it was there at the start.

**Test:** `test_what_a_volume_was_given_is_no_report` and `test_a_mounted_text_is_no_report`.

**Failed tries and cost:** guests could say which files they changed, but they hand them over after their last note. In doubt a file counts as given: if this machine lacks the image, if it has an image's name and size, or if the giver's folder is not in the results.
