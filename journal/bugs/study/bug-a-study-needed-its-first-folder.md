# A study needed the folder that it was begun in

**Found by** a tester of studies.

**How it showed.** With `--images ../images`, a finished study was refused once the shell's folder of that time was removed.

**The cause.** Flags and the paths of inputs led through that folder.

**The fix.** Inputs are looked at by their paths without dots. If the folder is gone, `resume` gives the flags and the cluster file whole paths.

**The test.** `test_a_study_needs_no_folder_that_it_was_only_begun_in`.

**The cost.** Such a study loads its scenario for every run before it exits with 0, since the inputs now have other names.
