# One entry that could not be unpacked lost every guest's files

**How it showed.** A path near 4,096 bytes, a crash folder whose name was taken, a memfd whose name ends in `/` or a
name over 255 bytes failed `run`, `resume` and `collect` for ever.

**Cause.** Unpacking used whole paths, and was all or nothing. The export left out what lay deeper than `PATH_MAX`.

**Fix.** Unpacking, checking, syncing, linking and removing go one name at a time (`folder_tree.h`). Names that cannot
be had get `~N` as the records are played, so runs that were saved earlier open too. Any other entry that fails is named
in the run's reason, and the rest are written. The export does not recurse, and moves a folder past 4,096 levels or 64
KiB to the top, since records hold whole paths. A `files` name that is too long is refused.

**Tests.** `GuestsFiles.*` in `keeping_test.cpp`, and `test_keeping_files.py`.

**Cost.** None that was measured.

**Tries at breaking it.** Names with newlines, escape codes, bytes that are not UTF-8 and 255 bytes, a long link, a
pipe, hard links and folders of mode 0 went through `run`, `collect`, `verify` and `report` without failing any. Each
unit test failed when its part of the fix was broken by hand.
