# A disk that hung as a checkpoint began kept the host's workers

**How it showed.** The host was left out, or its coordinator killed, and its worker was still there 60 s later, with its memory.

**Found by:** a tester of [the fix for hung disks](bug-hung-disk-keeps-its-workers.md) (model-run).

**Cause.** The end of the connection only asked the workers' thread to stop. That thread makes a checkpoint's folder, and was
waiting for the disk.

**Fix.** The end of the connection kills the workers itself. They are reaped when the disk answers.

**Test.** `test_workers_end_with_their_command_though_the_disk_hangs_as_a_checkpoint_begins`.

**Failed tries and cost.** None.
