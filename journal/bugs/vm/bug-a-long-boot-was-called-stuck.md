# A VM that copied large files at its boot was called stuck

**Showed as:** with `--stuck-timeout 2s`, a VM with 4 GiB of `files` failed at time 0. A busy host copied about 20 GiB in 48 s, so the default would have failed at about
50 GiB.

**Found by:** a tester of images and layouts (model-run).

**Cause:** a boot moves no clock, and only the boots for chores were exempt from the watch.

**Fix:** every boot is.

**Test:** `vms/test_vm_many_files.py::test_a_boot_that_fills_a_disk_is_not_stuck`.

**Failed tries and cost:** a kernel that spins in its boot is no longer reported, as was so for chores already. No program of the user's runs then.
