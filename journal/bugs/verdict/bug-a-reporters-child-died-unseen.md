# A reporter's child died unseen

**Showed as:** `./client | tee log` passed although the client had aborted at a wrong answer.

**Found by:** a reader of the known bugs (model-run).

**Cause:** only the status of the scenario's own process was judged.

**Fix:** both kernels tell of a descendant that dies of a signal which its own family did not send. See [the decision](../../decisions/verdict/changes-deaths-and-children.md).

**Test:** `test_a_childs_crash_counts_and_its_other_endings_do_not`, and the test after it.

**Cost:** a script that crashes a helper on purpose is no longer heard.
