# `resume --as-new-run` did not find the old run's large files

**How it showed.** On data folders without hard links, with the scenario's large file removed from where it had been, every host
was left out for lack of it. Each had a sound copy.

**Cause.** A new run takes such a file from an old one by a link. Failing that the coordinator sends it, but looked only in the
hosts' folders for the new run.

**Fix.** It then looks in their folders for the old one.

**Test.** `a_new_run_finds_the_old_ones_sent_file`, in tests/e2e/test_disk_errors.py.

**Cost.** None.

**Tries at breaking.** Without hard links, with the old run's copy damaged on two hosts of three, and then a second new run after the
first run's folders were removed. The file came out whole.
