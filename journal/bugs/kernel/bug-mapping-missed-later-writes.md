# A mapping of a given file never showed later writes

**How it showed.** An LMDB reader of a preloaded database read stale values.

**Cause.** The mapping stayed one of the host's copy after the guest had got its own.

**Fix.** At the file's first change, every process maps the guest's copy instead, and a private mapping takes along the pages
that it has written to. This happens before the change, since a truncation must reach those pages too. A first version moved
only shared mappings, as each process next ran.

**Tests.** `conformance.files.private_mapping_follows`, and `test_disk_waits.py`: `test_a_shared_mapping_of_a_given_file_*`.

**Cost.** Such a file then takes the host's memory, as any mapped file of a guest's own does.

**Tries at breaking it** (the first version). A mapped given file was written with `O_DSYNC`, written without it and truncated before a kill. The
mapping followed, and only the synced byte survived.

**Tries at breaking.** About half of the runs in [the entry on stores](bug-stores-took-no-room-and-outran-the-disk.md) first changed a given file under
private mappings in up to three processes. Appending to a loaded library, and to libc, left its users running under all three CPU models.
[Code that we had rewritten](../files/bug-rewritten-code-missed-later-writes.md) still missed them.
