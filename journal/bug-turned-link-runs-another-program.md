# A link that is turned before its program's first start runs the new program (open)

**How it showed.** A process was to start at 2 s through a link. Before then, in mid-run, the link was pointed at another program. That one ran, in a
process guest or a VM, and the run completed with another digest and no warning. Replacing the file behind the link fails the run, and a study notices both.
Guests see only one version, but it is not the one whose checksum the run took as it began.

**Found by:** a tester of [the fix for programs behind links](bug-program-behind-a-link-run-as-changed.md), model-run.

**Cause.** `add_programs` holds the file at the true path to its checksum. The links on the way there are remembered only once a guest follows them.

**Fix.** None was tried. Workers would have to be told those links' targets too.

**Test.** `test_a_link_that_is_turned_before_its_program_starts_runs_no_other` is expected to fail, and passes if the link keeps its target.
