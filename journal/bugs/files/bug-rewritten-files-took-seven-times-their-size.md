# Rewritten files took seven times their size

**How it showed.** A file of 128 MiB that was rewritten at random took 6.5 to 7.0 times its size on two hosts, so runs failed or lost their checkpoints on disks that had room for them.

**Found by:** a tester of limits, with etcd on 40 hosts.

**Cause.** Each checkpoint kept its packs' dead blocks on both hosts. Compaction also rewrote packs that a checkpoint had, which frees nothing, so the live files shared little even with the newest checkpoint.

**Fix.** A checkpoint names an [heir](../../decisions/cluster/heirs-of-packs.md) without the dead blocks, and compaction leaves a checkpoint's packs alone. The keeper is also woken as each checkpoint begins, since a pack that only a dropped checkpoint had kept would have waited for the next write.

**Test.** `Blocks.RewrittenAtRandomTakeTwiceTheirSizeInTwoCheckpoints`, `Blocks.ThatDieOrMoveAfterTheirListingAreInTheirPacksHeir` and `test_a_checkpoint_of_rewritten_files_has_next_to_no_dead_blocks`.

**Cost.** See the decision. Digests and formats are unchanged.
