# `collect` removed what a user had put beside a guest's files

**How it showed.** On a sound folder it deleted a file that had been added to `guests/NAME/files/`, rewrote all the others, and exited with 0.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** The files were unpacked aside, and the whole old tree then gave way. A failure between the two renames left no tree at all.

**Fix.** `merge_tree` moves in only the entries that are missing or differ, each by one rename. A folder that stands in a file's place is
renamed. A file that cannot be made again needs no special care any more, since the old one just stays.

**Tests.** `test_collect_mends_a_guests_files_and_leaves_all_else`. The test of a `collect` that cannot remove the old tree had nothing left to
fail on. It now mounts over a file that must be replaced, and asks the same of the result.

**Cost.** `collect` reads the files that are there, where it used to remove them.

**Tries at breaking:** by a review of the fix, model-run. None broke it: closed and read-only files and folders of a guest, large files that share their contents, and links,
all as a user other than root. If that user has closed a folder in which something must be mended, `collect` fails and says so.
