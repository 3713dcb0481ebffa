# A VM that copied large files at its boot was called stuck

**Showed as:** with `--stuck-timeout 2s`, a VM with 4 GiB of `files` failed at time 0. A busy host copied about 20 GiB in 48 s, so the default would have failed at about
50 GiB.

**Found by:** a tester of images and layouts (model-run).

**Cause:** a boot moves no clock, and only the boots for chores were exempt from the watch.

**Fix:** a boot's uses of disks and files count as progress.

**Test:** `vms/test_vm_many_files.py::test_a_boot_that_fills_a_disk_is_not_stuck`.

**Failed tries and cost:** the first fix exempted every boot, which [hid hangs](bug-a-boot-that-hung-was-never-stuck.md).
