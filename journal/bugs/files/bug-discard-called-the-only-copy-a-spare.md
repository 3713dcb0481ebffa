# `discard` called the only copy a spare

**Found by:** a tester of the operator's tools.

**How it showed.** With a guest's files removed from the folder, `discard` said that only spare copies would go.

**Cause.** It went by the list of files that had once been copied, and never looked at the folder.

**Fix.** It runs the audit of `verify`, and names the first thing that the folder lacks.

**Test.** `test_the_hosts_copies_are_called_spares_only_if_the_folder_is_whole`.

**Cost.** `discard` of an ended run takes as long as `verify`, also with `--yes`.
