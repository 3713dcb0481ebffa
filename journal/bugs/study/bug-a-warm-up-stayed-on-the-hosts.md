# A warm-up stayed on the hosts for good

**Found by:** a tester of the operator's tools.

**How it showed.** After `discard STUDY`, the hosts still had the warm-up's run with every sent file.

**Cause.** The study removed the warm-up's folder, which was the only note of its id, but freed only its checkpoint.

**Fix.** The study has the hosts remove the whole run at that moment. Runs that went on from it have their own links. A host that is away just then still keeps it.

**Test.** `test_a_study_leaves_no_warm_up_on_its_hosts`.

**Cost.** None.
