# With `cpu: measured` and `last_printed`, a crash failed the run

**How it showed.** Events paused whichever of four guests had last printed a line. Three were measured. After a host's crash the run failed: the fourth had "repeated differently".

**Found by:** a tester of the cluster under faults (model-run).

**Cause.** Beside a measured guest, another was allowed to differ only once its received packets did. But measured guests print at other times in the repeat, so a pick can go another way.

**Fix.** In such a run, a guest that an event may pick is compared only until the first such event.

**Test.** `BlockIndex.BesideAMeasuredGuestComparesOneThatMayBePickedOnlyUntilThen`.

**Cost.** From then on, nothing notices if that guest reads something from its host that does not repeat.

**Tries at breaking** (by a tester of the fix, model-run). A modelled guest that no event may pick sent datagrams to measured ones, and events killed the picked one, or parted the two. A crash was survived in both, and `verify` passed.
