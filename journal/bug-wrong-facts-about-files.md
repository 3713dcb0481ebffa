# Guests are told wrong facts about files

This is open, and no fix was tried.

**How it shows.** In a process guest, with no warning:

- `mincore` calls untouched memory and an uncached page of a file resident.
- Two hard links to a file of the host are two files with one link each. A VM sees them so too.
- `wchar` in `/proc/self/io` stays at 0 after a write.
- inotify reports a write under the name of another link, which was looked up later.
- `IN_CLOSE_WRITE` comes while the file is still mapped.

**Found by:** a reading of the manual for limits that excuse a wrong answer (model-run).

**Cause.** Each was left out by design. `mincore` and the counters give constants, a host's file is known by its path, and inotify knows a file by one name.

**Tests.** `test_file_facts_beside_linux.py`, as expected failures. Those of `mincore` and inotify pass in a VM, and that of hard links checks its answer natively.
The counter's answer was checked natively by hand.
