# A saved state outlived a change to a file that its guests had read

**Showed as:** `--from` passed with a host's file as it had been, while the same scenario failed from time 0. `resume` of a finished study passed too.

**Found by:** a tester of saved states (model-run).

**Cause:** a file was compared only when a guest read it again.

**Fix:** see [verdicts-and-their-inputs.md](../../decisions/verdict/verdicts-and-their-inputs.md).

**Test:** the first three tests of test_verdicts_and_inputs.py.

**Failed tries and cost:** each run from a state reads the state's logs once more, and each host reads the files that guests had read. The wire has a new version.
