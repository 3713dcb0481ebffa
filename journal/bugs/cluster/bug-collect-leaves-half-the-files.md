# A `collect` that failed midway left a guest with part of its files

**How it showed.** With a mount point among a guest's files, `collect` removed some of them, failed, and then removed the
new set as well. The summary still said `completed`. Ctrl-C during the removal would leave part of them too.

**Cause.** The old `files/` was removed before the new one took its name.

**Fix.** The old one is renamed first, and removed last.

**Tests.** `test_a_collect_that_cannot_replace_a_file_leaves_the_guests_files_whole`, since `collect`
[now replaces single files](../files/bug-collect-removed-a-users-files.md), and no longer the tree.

**Cost.** `files.old/` may be left until the next `collect`.

**Tries at breaking it.** A `collect` of 3,000 files was killed at 14 instants, and interrupted at 14. `files/` had every name
each time, and the next `collect` left nothing beside it.
