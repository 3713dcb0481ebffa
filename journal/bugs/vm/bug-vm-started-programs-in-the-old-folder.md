# A VM started later programs in a working folder that had been replaced

**Showed as:** a program moved its working folder away and made another. An `exec` event then read the old data, and what it wrote was not in the results. The run passed.
A `copy` that made the working folder a link left the programs in a removed folder.

**Found by:** a tester of images and layouts (model-run).

**Cause:** programs inherited init's folder, which was looked up only at a boot and when a container started again.

**Fix:** each program enters the folder by its path, as in a process guest.

**Test:** `images/test_changed_folders.py::test_a_later_program_starts_in_the_folder_that_has_the_path`.

**Failed tries and cost:** one more call for each start.
