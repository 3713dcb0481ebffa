# A host that lacked a file which guests had used ended a recovery

**How it showed.** Two hosts and a spare, and one of the two crashed. If the spare lacked a program that guests' shells start, or had it with another
mode, the run failed as `differs between`. With another version of a script or of data it failed as `workers keep dying`. So did every `resume`,
though the first host could have run all the guests. No result was wrong.

**Found by:** a review of the fix for [another version of a program](bug-one-other-program-ended-a-recovery.md), and a tester of the cluster under faults.

**Causes.** The agent checked only files whose own copy began as an ELF file. Workers knew the checksums of what had been read, but not what had
been looked up or listed, so those answers reached the log, where a difference is final. And a worker that ended over a checksum got the same guests again.

**Fix.** Workers are told the hashes of the earlier answers too, and end rather than give another. Their host then stays a member without guests.
The last host that can have guests is tried again instead, like any whose worker dies. No rehearsal begins before a `resume` has read the logs.

**Not chosen.** Checking every file before the start: a host need not have data that only other hosts' guests read. Giving guests the earlier answer without
a look: a host that lacks a whole folder would then deny files in it that nobody had asked for yet, and nothing would notice.

**Test.** `test_a_host_with_another_version_of_a_file_gets_no_guests_but_keeps_copies`. Six of its eight cases fail without the fix.

**Cost and rest.** One recovery for each such host, and up to 16,384 paths in each `Start`. A difference that shows in a run's first epoch, or in an answer
beyond those, still fails the run and names the file.

**Tries at breaking:** a spare whose file was gone, empty, a folder, a link or unreadable, or was there though the run had found none, with processes and with VMs. All had the
right digest. A file that the run could not read, and the spare could, still failed the run: that answer is now passed on too, and is a case of the test. A file that went from every
host, for a moment or for good, showed [two more bugs](bug-hosts-without-guests-were-misjudged.md). The rule about rehearsals now has
`Schedules.NoRehearsalBeginsWhileAResumeReadsTheLogs`. If a guest's process meets the difference, the cause had [a needless `internal error`](../files/bug-other-version-was-called-an-internal-error.md).
