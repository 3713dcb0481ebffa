# `run` removed a run that had completed

**How it showed.** A Shadow run with captures, in which `relay1` was both a host and a group, ran to its end. The command then exited with 2, and both copies were gone.

**Found by:** a tester of the command-line tools, model-run.

**Cause.** The capture looked its guest up by name, which was ambiguous. Any `InputError` was taken for a refusal, however late, and the folder was cleared.

**Fix.** The capture takes the guest's number. A folder whose manifest shows anything is never cleared, and the status is then 1.

**Tests.** `test_a_shadow_host_may_have_the_name_of_a_group`. No input is known that still reaches the second guard, so it has no test.

**Cost.** None.

**Tries at breaking:** by a review of the fix, model-run. The script that showed it passes, and no other way to a late refusal was found.
