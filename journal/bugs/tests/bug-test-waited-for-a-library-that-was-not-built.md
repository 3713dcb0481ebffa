# A test waited 300 s for a library that was not built

**Showed as:** `test_a_run_ends_although_the_mount_of_a_sent_file_hangs` timed out waiting "for the call to hang" in one developer's tree, and never in CI.

**Found by:** a developer (model-run).

**Cause:** the target `programs` does not build libdisk_faults.so, and the loader goes on without a missing preload. So no call could hang.

**Fix:** `DiskFault` fails at once if its library is missing.

**Test:** the same one.

**Failed tries and cost:** load was suspected first.
