# A kill undid truncations that were saved, and kept attributes and room that were not

**How it showed.** RocksDB with mapped writes did not open after a `kill`. Old data came back with new extended attributes
and times. Lost writes still took room, and reserved room was gone.

**Cause.** The journal held only names, modes and owners. Sizes went with the data, and room was guessed from the bytes
afterwards.

**Fix.** Truncations, holes and reservations are steps of the undo log that the journal's commit finishes. The log keeps each
page's room, and the journal keeps times and extended attributes.

**Test.** `test_power_loss.py`: `test_attributes_and_times_go_back_with_the_data`, `test_room_is_as_it_was_synced`, and the
seeded test of overlapping syncs.

**Cost.** A file that is opened with `O_TRUNC` and not synced comes back empty once anything else has been synced.

**Tries at breaking it.** Truncations and holes among syncs that fail, in `test_confirmed_syncs.py`; an exchange of names,
hard links and a linked `O_TMPFILE` before a kill. All came back right but for holes made by `MADV_REMOVE`, which is mended.
