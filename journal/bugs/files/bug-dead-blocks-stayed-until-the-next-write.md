# Dead blocks stayed until a guest wrote again

**How it showed.** A guest removed 45% of its blocks and wrote no more. Its packs stayed at 1.8 times the blocks in use, where 1.5 is promised.

**Found by:** a tester of the store of blocks.

**Cause.** A keeper collects once a third is dead, but was woken only when a pack became half dead or empty.

**Fix.** Past a third, each further sixteenth of a pack wakes it too.

**Test.** `Blocks.ThatDieWakeAKeeperBeforeHalfAreDead`.

**Cost.** At most ten more calls of `futex` in a pack's life.
