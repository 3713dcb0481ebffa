# Beside a copy of one disk, nobody took a run over

**Showed as:** a backup of `host0` was restored on a fourth machine, and `resume --detach` listed both. No host ever began to coordinate.

**Found by:** a tester of the cluster.

**Cause:** both had a seat under one disk id. The chosen successor looked for itself by that id, and found the other.

**Fix:** a coordinator that finds one id twice has the copy draw a new one as it joins. The copy keeps its files.

**Test:** `OldDisks.ACopyThatJoinsBesideItsOriginalBecomesAnotherDisk`.

**Failed tries and cost:** to tell the two apart by their numbers would have mended the takeover alone. Drains and releases go by the id too.
The first fix also renamed a disk in a `resume` that then found no majority, and took the first in the file for the original. A tester found that, and `AResumeWithoutAMajorityRenamesNoDiskAndOneWithItOnlyTheCopy` shows it.
