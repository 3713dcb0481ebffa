# A new image took a VM's moved folder

**Found by:** testers of guests, of stores and of connectors.

**How it showed.** After `mv /seed /data`, a sync and a new `image`, the moved files were gone or were the new image's. The other names of an edited hard-linked file went back to the image's bytes too.

**Cause.** The overlay keeps a moved folder as a pointer into its lower layer, and finds a linked file's copy by the lower inode. The lower layer was swapped under both.

**Fix.** A boot of its own copies up what the guest keeps, and strips those references. See [the decision](../../decisions/scenario/what-a-guest-has-written.md).

**Test.** `events/test_drawn_upgrades.py`, and `test_a_full_disk_and_a_deep_tree_go_through_an_upgrade`.

**Cost.** Each new image costs a VM one more boot of wall time, and room on its disk for moved folders. Files that it keeps from an image get new inode numbers.
