# A final file that had grown counted as a copy

**Found by** a tester of archives. Release 0.15.0 has it too.

**How it showed.** With zeros after the end of a host's packs and catalogs, `collect` counted two copies, although no file could be read from that host.

**Cause.** The check summed only the bytes that the ledger names, and readers look for a table at the file's end.

**Fix.** `holds_final_file` requires the exact length, so `collect` warns, and `resume` makes the copy again.

**Test.** `test_a_copy_with_bytes_past_its_end_does_not_count_and_is_made_again`. The fix costs nothing.
