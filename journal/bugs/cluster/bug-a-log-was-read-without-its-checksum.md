# A copy with another log's frames was collected as the run's

**How it showed.** One copy of a log had the bytes of another run's, as a cross-linked file or a wrong backup leaves them. The other copy was sound. `collect` showed the other run's output,
with status 0 if the two were equally long, and `verify` passed. And a parity file with another's bytes "mended" a sound log into nonsense.

**Found by:** the checker, and a tester of the cluster under faults (model-run).

**Cause.** The coordinator checked each frame and the length, but never the ledger's checksum, and took the first copy that answered. A host trusted parity over the log.

**Fix.** A request can carry the checksum. The host then sends its copy as it is if that has it, or mended if that has it, or nothing. `collect`, `resume` and a host that makes an old log's second copy
ask in that way. Only if no host has such a copy are damaged ones read for what they have, and not one that begins with a ledger of another epoch, unless that is a later one. The wire's version is now 6.

**Tests.** Those named `another_logs` in test_silent_rot.py.

**Cost.** A host reads such a log twice, the second time mostly from memory. A damaged last copy is also sent twice.

**What no fix can do.** If the last copy begins with another run's frames, is damaged further on, and has no ledger before that which gives it away, then it looks just like this run's log with that damage: segments
do not name their run, and the ledger has one checksum for the whole log. To refuse both would lose the saved records of the usual case. A format that named the run in each frame would help
only later runs, and was not built. `test_a_last_copy_that_begins_with_another_logs_frames_shows_none_of_them` is expected to fail.

**Tries at breaking:** by a tester of the fix, model-run. Logs that 0.3.0, 0.4.0 and 0.5.0 left after a crash and a `resume` were collected whole: without each host, and with every copy damaged in another place, with and without parity.
Four runs of `resume --as-new-run` were joined late by hosts with which the old run had gone on. Each had the right digest, also when collected without any one host.

**Frames that name their log.** A last copy that held another run's frames, with no ledger among them, was still shown. Each frame's check is now seeded with the log's name, which has its coordinator's random number. A ledger
says whether an epoch's logs are of that kind, so an older release's frames are damage in them too. `test_a_last_copy_that_begins_with_another_logs_frames_shows_none_of_them` shows it.
