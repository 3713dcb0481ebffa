# A read-only mapping of a given file never showed later writes

**How it showed.** An LMDB reader of a preloaded database read stale values.

**Cause.** The mapping stayed one of the host's copy after the guest had got its own.

**Fix.** At the file's first change its shared mappings move to the guest's copy, and each process maps them again before it
next runs. Private mappings stay, as POSIX allows.

**Test.** `test_disk_waits.py`: `test_a_shared_mapping_of_a_given_file_shows_later_changes_in_every_process`.

**Cost.** Such a file then takes the host's memory, as any mapped file of a guest's own does.

**Tries at breaking it.** A mapped given file was written with `O_DSYNC`, written without it and truncated before a kill. The
mapping followed, and only the synced byte survived.
