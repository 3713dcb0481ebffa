# `stop` believed one old disk

**Showed as:** `host0` of three was restored from when another had left by SIGTERM, and came up first. `stop` succeeded, and the run went on once the others were up.

**Found by:** a tester of the cluster.

**Cause:** [the rule for such a disk](../cluster/bug-a-snapshot-of-one-of-two-hosts-elected-itself.md) bound only caretakers.

**Fix:** each host says whether it has accepted a ledger since its agent started, and `stop` keeps to the same rule.

**Test:** `OldDisks.StopDoesNotSucceedOnOneOfTwoThatMayBeOld`.

**Failed tries and cost:** if `host0` of two has restarted and `host1` is down, `stop` fails and says why. The run stands still meanwhile, and a `resume` takes it from its hosts.
