# An emptied disk kept an old second place

**How it showed.** After `disk: empty`, a new folder of a process guest with a `same_as` mount led to a deleted folder of the old disk, and no file could be made in it.

**Found by:** a tester of guests (model-run).

**Cause.** `SecondPlaces` knew each stand-in by a raw pointer, and kept the entry when the stand-in was freed. A later node got the same address.

**Fix.** Each second place has one numbered entry, which owns its stand-in and is replaced as a whole.

**Tests.** `test_an_emptied_disk_joins_no_new_folder_to_an_old_second_place`.

**Cost.** None.
