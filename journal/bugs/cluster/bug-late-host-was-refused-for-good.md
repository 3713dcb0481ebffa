# A host that was down as `resume` began was never taken back

**How it showed.** Of five hosts, one was dead and left out of the cluster file, and another was rebooting as `resume` began. That one stayed lost for the whole command.

**Found by:** a tester of the cluster under faults (model-run).

**Cause.** The number of a host that does not answer is guessed from its place in the file. Its data named another, so each redial refused it. The same befell a replaced host that answered late while its successor was down.

**Fix.** The guess stands, unless that agent or disk is already another host. It costs no vote, now that [a seat goes by disk](bug-half-replaced-host-costs-a-majority.md).

**Test.** `test_hosts_that_answer_late_join_under_the_numbers_that_were_guessed`.

**Cost.** Such a host has its new number from then on, and gets the guests that are pinned to that.

**Tries at breaking** (by a tester of the fix, model-run). Read for blank, cloned and swapped disks, and ran a `resume` with the hosts in the reverse order. Nothing was found.
