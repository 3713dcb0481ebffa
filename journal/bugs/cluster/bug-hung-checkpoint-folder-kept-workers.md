# A disk that hung as a checkpoint began kept the host's workers

**How it showed.** The host was left out, or its coordinator killed, and its worker was still there 60 s later, with its memory.

**Found by:** a tester of [the fix for hung disks](../engine/bug-hung-disk-keeps-its-workers.md) (model-run).

**Cause.** The end of the connection only asked the workers' thread to stop. That thread makes a checkpoint's folder, and was
waiting for the disk.

**Fix.** The end of the connection kills the workers itself. They are reaped when the disk answers.

**Test.** `test_workers_end_with_their_command_though_the_disk_hangs_as_a_checkpoint_begins`.

**Failed tries and cost.** None.

**Tries at breaking:** model-run, once each, on three agents. The folder's `mkdir` hung, and then the host was left out, or the
coordinator was killed; the second also with a VM guest. Every worker and its children ended while the disk still hung. Once it
answered they were reaped, the same agent served the run again, and the digest was that of an undisturbed run. The test passed 20
times in 20, at a load of about 150. Nothing was found.
