# A small VM's kernel panicked as it took a new image

**Showed as:** a VM of 64 MiB had moved a folder of 40,000 files. Its upgrade ended in `System is deadlocked on memory`. With 100,000 files it had not ended after five
minutes.

**Found by:** a tester of images and layouts (model-run).

**Cause:** the boot that changes the image copies each such file to the disk. Its work takes no virtual time, so no timer writes the changes back, and they seem to have
filled the memory.

**Fix:** each of its walks that changes files syncs after every 2,048. The case of 100,000 files then took 17 s.

**Test:** `vms/test_vm_many_files.py::test_a_moved_folder_of_many_files_outlasts_an_upgrade`.

**Failed tries and cost:** the allocator's fix alone did not help. A sleep of 1 ms after every 256 files mended 40,000 files, in 66 s, but not 100,000. The syncs take no
time of the run.
