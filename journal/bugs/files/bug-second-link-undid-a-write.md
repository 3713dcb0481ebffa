# A second link to a given file undid its synced changes

**How it showed.** SQLite changed and synced a database among the scenario's `files`. After `ln` made another name for it, and
something looked at a few hundred of the host's files, the first name had the old bytes again, and so had the results.

**Found by:** a tester of guests (model-run).

**Cause.** A guest drops the host's folders that nothing holds, and counted on each entry holding its folder. A file holds only the
folder of the link that was last used.

**Fix.** A folder is dropped only when it has no entries left.

**Test.** `test_files.py`: `test_a_given_file_with_a_second_link_keeps_its_changes`.

**Failed tries and cost.** None.

**Tries at breaking:** twelve seeded runs of 300 links, writes, renames of files and folders, removals and changes of mode among given files,
between walks of the host's files. Contents, link counts, errors and the results' files all matched Linux's. They had no `kill`.
