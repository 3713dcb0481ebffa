# `discard` of a study took other runs

**Found by:** a tester of the operator's tools.

**How it showed.** After a study with `--out results`, later runs landed in that folder by default. `discard results --yes` removed the only copies of their files.

**Cause.** It took every subfolder with a summary for one of the study's runs.

**Fix.** A run must have both one of the study's names and the mark that goes with that name. The mark alone would take the user's backup of a run, and the name alone a run that was moved there.
An unfinished run has its mark only in its kept setup. If that cannot be read, the run stays, and the status is 1.

**Test.** `results/test_discarding.py`, the first two tests.

**Cost.** None.
