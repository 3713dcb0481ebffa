# A disk that a `when` or a pick healed stayed stalled

**Showed as:** a disk had `bandwidth: 1KBps` until a `when` gave it 1 GB/s at 2 s. Reads and syncs that had begun at 1.5 s were still waiting when the run ended, and were due minutes later.
And the first event that slowed a disk missed what it had begun, even with an `at`: a write ended at 2.18 s, where arithmetic gives 3.10 s.

**Found by:** our own list of what 0.11.0 left undone. The test for it showed the second case.

**Cause:** the instant of an answer was fixed when its request was queued. [Earlier](../kernel/bug-cold-mapping-outlasted-a-slow-disk.md) [fixes](bug-a-slow-disk-outlasted-its-for.md) looked ahead in the scenario, which
cannot show what only the run decides.

**Fix:** the look-ahead is gone. The queue keeps its unanswered requests, and schedules them again at each change of speed. That gives a `Retiming`, from each old instant to its new one.
A process guest passes its timers, waits, statistics and journal through it. A VM's driver keeps a list of its requests, and asks for their new instants.

**Test:** `test_disks_that_change_speed.py`, and `DiskQueue.AChangeOfSpeedGivesWhatAPlainModelDoes`.

**Failed tries and cost:** we weighed two other designs, and built neither. Waking every waiter each millisecond to ask again would have added steps to all slow disks. Handles in place of instants
would have reached into mappings, page faults and the VM's protocol. Runs in which a disk's speed changes under load have new digests, and the VM kernel must be built again. In return, a study's runs may share a warm-up
past a slow disk.

A request keeps the `latency` and the `fsync` that held when it was made, as a packet on the wire keeps its latency. So a sync that began under `fsync: 1h` takes that hour, and later syncs wait behind it.
