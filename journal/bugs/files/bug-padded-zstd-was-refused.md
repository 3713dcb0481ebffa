# A padded zstd archive was refused

**Showed as:** an image from `bsdtar --zstd -cf -` was called damaged.

**Found by:** a tester of the fix for damaged archives. 0.16.0 has it too.

**Cause:** bsdtar pads what it writes to a pipe with zeros, and only the reader of gzip passed over them.

**Fix:** both readers do.

**Tests:** `test_zstd_may_be_padded_as_bsdtar_does_in_a_pipe`.

**Cost:** none.
