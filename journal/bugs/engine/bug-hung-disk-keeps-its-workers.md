# A host whose disk hung kept its workers after the run had left it

Workers were stopped only after the last order had been carried out, and that one was waiting for the disk. The end of the
connection stops them directly. Test: `test_a_host_whose_disk_hangs_ends_its_workers_once_it_is_left_out`.

**Tries at breaking:** by a tester of the fix, model-run. Hangs of `open`, `stat`, `read`, `mkdir`, and of writes and syncs of
checkpoints, with the host left out or the coordinator killed. [One kept the workers](../cluster/bug-hung-checkpoint-folder-kept-workers.md).
A hang of `unlink` alone did not get the host left out within 40 s.
