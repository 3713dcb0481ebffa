# A run that left less did not fit at its end

**How it showed.** A guest wrote 227 MiB on a disk of 300 MiB. With 55% of that in its working folder the run completed, and with 45% it failed as `does not fit`.

**Found by:** a tester of the store of blocks.

**Cause.** The final files' blocks had to be copied out of any pack that was under half used, although a second name for the pack would have saved them.

**Fix.** The pack is kept if the copy would take the disk's reserve. One that is under an eighth used may take all but the last 8 MiB, since a partner would otherwise have to hold all that waste.

**Test.** `test_packs_that_are_under_half_used_are_kept_if_their_blocks_cannot_be_copied`.

**Cost.** On a tight disk, the final files and their copies may keep blocks that nothing uses.
