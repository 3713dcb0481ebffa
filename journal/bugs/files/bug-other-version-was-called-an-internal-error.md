# A missing file was also called an internal error

**How it showed.** If a guest's process met another version of a file, the cause named the file, but also said `SIGABRT` and `internal error`. Recovery was right.

**Found by:** a review of the fix for [a missing file](../cluster/bug-missing-program-ended-a-recovery.md).

**Cause.** That process says why and exits with status 1, as the worker does. The worker took any end of a guest's host process for a bug.

**Fix.** After that status, the worker ends in the same way and adds nothing.

**Test.** `test_a_file_that_is_gone_from_every_host_ends_the_run_without_a_wait` now checks the causes.

**Second fix.** A host process that was killed from outside was recovered from, but called an internal error too. The worker now says that it was killed, unless the signal
is one that a bug raises. Test: `test_a_guests_host_process_that_is_killed_is_named_and_recovered_from`.

**Tries at breaking.** A tester (model-run) had a guest's programs exit with status 1, under `cpu: free` and `modelled`, which caused no recovery.
With the guest's host processes killed, the cause still named the signal, and the digest was right.
