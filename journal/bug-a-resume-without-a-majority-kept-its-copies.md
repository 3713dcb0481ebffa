# A `resume` without a majority still claimed two copies

**Showed as.** One of two hosts answered with an empty disk, and the summary kept `copies: 2`.

**Found by:** a survey of the known bugs.

**Cause.** Copies were counted only in an election, and none is held without a majority.

**Fix.** They are counted from the hosts' first answers too.

**Test.** `test_a_resume_without_a_majority_claims_no_copy_that_it_found_gone`.
