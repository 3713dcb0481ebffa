# A link that was turned before its program's first start ran the new program

**How it showed.** A process was to start at 2 s through a link. Before then, in mid-run, the link was pointed at another program. That one ran, in a
process guest or a VM, and the run completed with another digest and no warning. So it was with a link to a folder, a library or an interpreter, and with a
folder or a program that gave way to a link.

**Found by:** a tester of [the fix for programs behind links](bug-program-behind-a-link-run-as-changed.md), model-run.

**Cause.** Workers held the file at the true path to its checksum. The links and folders on the way there were remembered only once a guest followed them.

**Fix.** As a host joins, `ProgramWays` walks to each program and library whose checksum the run took, and notes each step's type, mode and target. Every
epoch's workers get these as they get an earlier epoch's answers, and end rather than give another. The walk is kept for as long as the host stays connected,
or the next epoch would accept a link to a copy of the program that lies among other data. A way that is made again as it was is no change.
A Shadow host's programs after the first, which a shell starts, had no checksum taken at all. They have now.

**Tests.** `test_a_link_that_is_turned_before_its_program_starts_runs_no_other`, and in tests/e2e/test_host_files.py
`test_a_way_that_is_turned_before_its_program_starts_fails_the_run` and the three after it.

**Not taken.** Putting the ways in the run's setup. That needs a new format, and would bar hosts that reach the same file by different ways.

**Cost.** A few hundred look-ups for each host and epoch. A `chmod` of a folder on the way now counts as a change before any guest has looked at it.

**Tries at breaking:** by a tester of the fix, model-run. No sound run was refused: programs and an interpreter named through `/proc/self/root`, `/proc/self/exe`, `..` or doubled
slashes on two hosts, three hosts that reach one program by different links, and a user without root. But `resume` accepted a way that was turned to an exact copy of the program, even when
that turn had failed the run.

**Second fix.** Each host keeps its first ways in its folder for the run, and a new run that adopts that folder takes them over:
`test_a_way_that_is_turned_to_a_copy_of_its_program_is_not_taken_by_resume`. It costs one synced file at the first join. A host that is new to the run, or has lost that
file, takes the ways that it finds, as any host does at first. If hosts' ways differed, the run still goes on once either is made like the other: the two tests after it.

**Tries at breaking** the second fix, by another tester, model-run. It held modes too, which 0.4.0 did not. Hosts whose folder had modes 755 and 775 failed a run, as they should. After a `chmod`
and `resume`, each mended host's workers died, and if all had been mended the run could not go on. A host that joins again now takes the ways that it finds if their steps and links are the
same: `test_every_host_goes_on_once_the_modes_on_the_way_to_a_program_are_made_alike`. A mode that a guest had seen is still refused.

The same tester found that where hosts' links differed, one whose link was made like the others' lost its workers and its guests, until a later `resume`. If all were turned to a third
target, one had to be put back. 0.4.0 went on with every host.

**Third fix.** A host alone cannot tell that mending from the turn that the second fix refuses. So `resume` reads every host's `ways`, and tells them the steps about which they disagree. The run
has no version of such a step, apart from what its saved records say, and workers are held to those anyway. A host takes the ways that it finds if only such steps were turned:
`test_a_host_gets_guests_once_its_link_to_a_program_is_made_like_the_others` and the test after it. It costs `resume` one small reading from each host.

A tester of the third fix (model-run) only read it, and found no way past the saved answers that workers are held to.
