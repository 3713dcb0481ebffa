# A VM that hung in its boot held the run for ever

**Showed as:** a kernel that was made to spin in its boot was never reported. In 0.17.0 this was so only in the boots for chores.

**Found by:** a second tester of images and layouts (model-run).

**Cause:** boots were exempt from `--stuck-timeout`, so that long copies would not be called stuck.

**Fix:** boots are watched, and each use of a disk or of a host's file counts as progress until the VM is ready.

**Test:** `vms/test_vm_many_files.py::test_a_boot_that_hangs_is_stuck`.

**Failed tries and cost:** `SIGSTOP` does not show the bug, since the kernel is woken again. So the test writes a jump to itself into the kernel.
