# A new image made a mount count as moved

**How it showed.** After an `image` event, a process guest's results had all the files of a mounted or sent folder, and not only those that the guest had changed. No release had the bug.

**Found by:** `test_drawn_layouts.py`, in 2 of 2,000 layouts.

**Cause.** A folder counts as moved if the number that follows from its parent's and its own name has changed. The change of image gives new numbers to the guest's own folders.

**Fix.** A folder that gets a new number keeps the folders in it as unmoved as they were.

**Test.** `test_a_new_image_does_not_make_a_mount_count_as_changed`.

**Cost.** None.
