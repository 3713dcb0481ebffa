# A pack that had grown counted as sound, or as lost

**How it showed.** With 100 bytes added to one host's copy of a checkpoint's piece, a run from that state failed with "workers keep dying", beside a sound copy. With bytes added to the last copy of a final pack, `files` found no sound copy, though no byte was lost.

**Found by:** a tester of upgrades and saved states.

**Cause.** A host checked only as many bytes as the ledger names, which suits a log. But readers look for a pack's table at its end. Only final files had been given an exact check, and a host listed those with the size that they had on disk.

**Fix.** No piece or final file counts as a copy if it is longer than it should be, so it is fetched again. A final file is listed with its parity's length if the parity's last stripe is not full, and the block that it keeps is the file's at that place.
The block's sum alone would not do: a damaged length that names the end of an earlier block would pass, and make a sound copy unreadable.

**Test.** `APieceThatHasGrownIsNoCopy` and `DamagedParityDoesNotShortenAFinalFile` in `store_test.cpp`, `test_pieces_with_bytes_past_their_end_are_fetched_again`, and `test_a_last_copy_that_has_lost_its_end_or_has_grown_is_mended`.

**Cost.** A last copy whose length was a whole number of MiB is still read at its grown length. `resume` in a new folder, which has the length from the ledger, mends that from its parity.
