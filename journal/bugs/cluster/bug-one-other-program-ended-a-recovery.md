# A host with another version of a program could end a recovery

**How it showed.** A spare had another version of a program that guests had started through `sh`. When a host was lost, the spare was given guests, refused
them and was left out, five times or more. Of three hosts that could leave no majority. After `resume` the run could fail as `differs between`.

**Causes.** Such a host was treated as broken, though it can vote and keep copies, and it was given guests again each time that it returned. And `resume` started
workers before it had read the logs, so they knew only of the files that were read before the checkpoint.

**Fix.** The host stays a member, and plans give it no guests until it connects anew. If no member can have guests, the run fails and names the file.
A resumed run's workers start once the logs have been read.

**Test.** `test_a_host_with_another_version_of_a_file_gets_no_guests_but_keeps_copies`, with and without `resume`.

**Cost.** One recovery for each such host. `resume` no longer restores guests while it reads the logs.

**Tries at breaking:** a spare that lacked the program, or had another mode, script or data, [failed the run](bug-missing-program-ended-a-recovery.md) in six of six tries.
