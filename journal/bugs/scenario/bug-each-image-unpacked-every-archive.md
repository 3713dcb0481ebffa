# Each image of a project unpacked every archive

**Showed as:** `check` of 16 services with 16 compressed archives took 36 s with a warm cache. Unpacking them all once took 5 s.

**Found by:** a tester of images and layouts (model-run).

**Cause:** the folder of `--images` was read anew for each name.

**Fix:** it is read once.

**Test:** `images/test_choosing_images.py::test_an_archive_is_not_read_again_for_each_other_image`.

**Failed tries and cost:** none.
