# An image's file with synced changes was missing from the results

**Showed as:** after `fdatasync` and a `kill`, or a `corrupt` event, a process guest read the new bytes, but its results lacked the file.

**Found by:** a tester of guests (model-run).

**Cause:** a change was known by the file's ctime, which the power loss had undone.

**Fix:** a file also remembers that a change has reached the disk.

**Test:** `vms/test_vm_mounts.py`, `test_the_results_have_a_file_whose_new_times_a_kill_has_taken`.

**Failed tries and cost:** none.
