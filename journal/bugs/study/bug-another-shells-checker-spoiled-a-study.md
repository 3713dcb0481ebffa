# Another shell's checker spoiled a study

**Showed as:** one `resume` with another `PATH` failed all runs. With the right `PATH` again, they stayed inconclusive. 0.16.0 passed them then.

**Found by:** a tester of studies, after 0.16.0.

**Cause:** the runs were judged again before the program was compared with the inputs, and its failures then counted as earlier answers of the right checker.

**Fix:** the programs on `PATH` are compared first, and another one leaves the study in doubt and its verdicts alone. That missed a `PATH` with no such program at all, so the statuses 126 and 127 of a shell now count as no answer.

**Tests:** `test_another_shells_checker_leaves_the_verdicts_alone`, `test_a_checker_that_was_not_found_may_pass_later`.

**Cost:** the program is hashed once more.
