# Sectors that were written directly survived as a hole

**Showed as.** After a `kill`, a direct write of 512 bytes could be read, but `SEEK_DATA` skipped it, so `cp` copied zeros.

**Found by:** a tester of guests' state.

**Cause.** Bytes were saved by the sector, and room only by whole pages.

**Fix.** A direct write counts for its whole pages. Linux first writes what the cache has of them, so the disk does get them whole.

**Test.** `test_drawn_syncs_save_what_those_of_ext4_save` reads through `SEEK_DATA`, beside a VM.

**Failed tries and cost.** None.
