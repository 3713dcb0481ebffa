# A folder of over 1,000 levels could not be put on a VM's further disk

**Showed as:** the run failed at its start with `Too many open files`.

**Found by:** a tester of images and layouts (model-run).

**Cause:** init holds a descriptor for each level, and raised its limit only later.

**Fix:** it raises the limit first, for every kind of boot.

**Test:** `vms/test_vm_many_files.py::test_a_disk_may_begin_with_more_levels_than_init_has_descriptors`.

**Failed tries and cost:** closing each listing before the next took 120 s in place of 8 s. Only open folders keep the image's names cached, so each look-up asked the
worker about every level.
