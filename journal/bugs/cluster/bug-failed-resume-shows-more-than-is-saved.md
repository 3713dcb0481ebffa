# A `resume` that failed could say that less was saved than its folder showed

**How it showed.** A coordinator was killed after it had shown 1.6 s, while its summary said 1.3 s. A `resume` that failed before
its first commit then wrote a summary of 1.6 s, with two copies, but saved until 1.3 s. Nothing was lost.

**Cause.** The folder's manifest said what was shown, but only the summary and the progress file said how much of that was on
two hosts, and they are written later.

**Fix.** The manifest says both.

**Test.** `test_a_resume_that_fails_knows_how_much_of_its_folder_was_saved`.

**Tries at breaking it.** After a killed coordinator, two `resume`s in a row that reached no host never said that less was saved
than the progress file had. The kills were not timed to the gap.
