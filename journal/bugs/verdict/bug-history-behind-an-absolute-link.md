# A check passed on a history behind an absolute link

**Showed as:** in the results the link led to the host's tree, and a checker that read what it found passed. A history in a `tmpfs` went the same way.

**Found by:** a tester of checks and studies, on 0.16.0.

**Cause:** the judge knew only of the files that the 1 GiB had left out.

**Fix:** a reporter's link that leads elsewhere in the results, or a `tmpfs` in its working folder, makes the check inconclusive. Rewriting links would not help those that leave the folder, and would make the results differ from what the guest left. Links to programs and devices are excused, or every virtual environment would be in doubt.

**Tests:** the first three in `test_hidden_reports.py`.

**Cost:** such a guest needs a `keep`. The list of files is read twice more for a check's command.
