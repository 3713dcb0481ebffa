# `resume` called an added host that its cluster file left out

**Showed as:** it waited 5 s for that host, and took the run's settings and hosts from its ledger, even if that was of another history.

**Found by:** reading the code against its rules.

**Cause:** the search for the run followed every added host, and only then dropped them.

**Fix:** with a changed cluster file, the search ends at the file's hosts.

**Test:** `Additions.ThatAChangedClusterFileLacksAreNotEvenCalled`.

**Failed tries and cost:** we meant to leave added hosts out with the unchanged file too. But `resume` into a new folder cannot do without `--cluster`, and additions are promised to be remembered: `test_resume_knows_of_added_and_drained_hosts` has needed that since 0.9.0. So the run's own last file left nobody out, until [that guess went wrong too](bug-resume-guessed-whether-its-file-had-changed.md).
