# A final pack that had lost its end was not mended

**How it showed.** The last copy of a pack lost its last 100 bytes. `files` found no sound copy, although parity can give back 64 KiB in a row.

**Found by:** a tester of restores, as a lead.

**Cause.** Mending went no further than the file's size, and a host listed the pack with that size. So readers looked for its table in the wrong place, and an election found that nobody had it.

**Fix.** Blocks past the end of a piece or a final file are rebuilt like unreadable ones. A host lists such a file with its parity's length, if it can indeed rebuild that end.
Logs are left out, since they are cut on purpose, and what they lose must not come back.

**Tests.** The two tests of a copy that `has_lost_its_end` in `test_last_copies_of_files.py`.

**Cost.** A listing reads the last stripe of each final file's parity.
