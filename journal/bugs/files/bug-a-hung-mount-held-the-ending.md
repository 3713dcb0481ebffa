# A hung mount under a large file held a run's ending for good

**How it showed.** A scenario sent a file of 1 MiB, and the mount that it came from stopped answering in mid-run. The run reached its end and stayed `running`, and two Ctrl-Cs did not end the command. All three hosts had the file.

**Found by:** a tester of the cluster under faults, by reading; shown with a FUSE mount by a tester of the fixes (both model-run).

**Cause.** A sent file that a guest leaves unchanged is copied into the results from its original path first, with no limit on time. `collect` does the same.

**Fix.** Another thread first opens the original and reads a byte. If that takes over 2 s, the hosts are tried first from then on, and the original last.

**Test.** `test_a_run_ends_although_the_mount_of_a_sent_file_hangs`.

**Cost.** A thread for each large file. After one slow answer, such files come over the network.

**Still open.** A mount that hangs in the midst of the copy, or while the file is sent to a host that lacks it, still holds the command. No fix was tried.
`test_a_run_ends_although_that_mount_hangs_after_its_first_answer` is expected to fail.
