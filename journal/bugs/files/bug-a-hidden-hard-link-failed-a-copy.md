# A hard link under the taker's mount failed a copy

**Showed as:** the run failed with `cannot create hard link` if a file's first name lay under a mount of the guest that took the copy, as a package store's files do under
a `node_modules` volume. 14 of 60 drawn copies failed so.

**Found by:** a tester of images and layouts (model-run).

**Cause:** what a mount hides was unpacked and removed at once, and its later names were then linked to nothing.

**Fix:** a hidden file with several names keeps a stand-in until the copy ends.

**Test:** `compose/test_whole_copies.py::test_a_file_arrives_though_the_takers_mount_hides_its_other_name`. 420 drawn copies, half of them with a kill, agreed with the
giver's own listing.

**Failed tries and cost:** the first test passed without the fix, since the visible name happened to be sent first. Such files take room until the copy ends.
