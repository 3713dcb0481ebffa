# A running program took the name of another of its links

**How it showed.** In a process guest, `/proc/PID/exe` and `maps` named whichever hard link had been used last. Since open files keep their own names, that could be a deleted one.
A program that finds its installation that way, or starts itself again, would go astray.

**Found by:** a tester of the fix for [open files' names](../files/bug-wrong-facts-about-files.md), beside a VM (model-run).

**Cause.** A process held its program's node, and only an open file has a name of its own.

**Fix.** `execve` opens the program, and the process and its mapping hold that.

**Test.** `test_a_program_keeps_the_name_by_which_it_was_started`.

**Failed tries and cost.** None failed. As on Linux, a deleted program now keeps its room on the disk for as long as it runs.

**Tries at breaking:** by a tester of the fix, model-run. Nothing broke. A program was renamed, lost both its links, was started again through `/proc/PID/exe` and from a memfd, and was killed. Names,
`ETXTBSY` and its room in `/dev/shm` were as in a VM.
