# An old disk and an empty one saved a second history

**Showed as:** a detached run with `cpu: measured` grew from two hosts to four, and host1 was drained and wiped. host0 was then restored from an early snapshot. It elected itself,
took host1 in, and saved other output than the run had.

**Found by:** a tester of the cluster's fixes (model-run).

**Cause:** of two hosts, host0 breaks the tie, and any empty disk gave it a second copy.

**Fix:** such a deputy takes in no empty disk until a second disk with a ledger has answered, or `hosts add` asks for it.
[A wider rule](../cluster/bug-a-snapshot-of-one-of-two-hosts-elected-itself.md) has since replaced that one.

**Test:** `OldDisks.OneFromWhenTheRunHadTwoHostsStartsNothingByItself`.

**Failed tries and cost:** under the first rule, a measured, detached run on two hosts needed `hosts add` after host1 was wiped. The old disk still ran the experiment alone, since it could not tell this
from the loss of host1.
