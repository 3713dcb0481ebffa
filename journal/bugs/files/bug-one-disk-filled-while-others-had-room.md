# One disk filled while the cluster had room

**Showed as.** With 600 OSDs, hosts got from 1 to 46 guests, and one disk filled while 40% of all room was free.

**Found by:** [the runs of Ceph on real hosts](../../decisions/cluster/ceph-on-real-hosts.md).

**Cause.** A move for speed could fill a disk to 90%, though a checkpoint then no longer fits. Disks were looked at only after a checkpoint, and those are minutes apart for large guests. And a second shortage on a host was taken for hopeless, however long after the first.

**Fix.** No move for speed takes a disk past half, with its checkpoint. Disks are looked at twice a second. A shortage is forgotten once the next epoch has a checkpoint.

**Test.** `AMoveForSpeed.CrowdsNoDisk`, `cluster/test_filling_disks.py` and `AShortage.IsNotHopelessForOneThatWasOvercome`. The run of Ceph was not repeated.

**Failed tries and cost.** Guests that are still small when they are moved can be spread as unevenly as before. They are parted again as they grow, at the cost of one more move.
