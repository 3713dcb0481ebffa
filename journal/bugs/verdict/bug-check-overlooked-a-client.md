# A check passed although it had not heard from a client

**Showed as:** a client that had lost a write was killed before it printed, and `lost at_most 0` passed with no warning. After a `crash`, or with `last` hiding its figure, it passed with one. A `count` over a group of no guests passed too.

**Found by:** a tester of faults, checks and studies, and a tester of the tools (model-run).

**Cause:** a check saw only the figure. A power loss also cleared the guest's memory of unfinished processes, and a metric without `from` had no list of guests to miss.

**Fix:** see [verdicts-from-evidence.md](../../decisions/verdict/verdicts-from-evidence.md).

**Test:** the first nine tests of test_false_passes.py, and `test_a_check_of_no_guests_fails`.

**Failed tries and cost:** a scenario that kills an awaited helper for good must now give it `expect: any`, or give its metrics a `from`.
