# A slow disk outlasted its `for`

**Showed as:** `bandwidth: 1KBps` for 1 s stalled a disk for 262 s.

**Found by:** a tester of verdicts and events.

**Cause:** a request of 256 KiB was priced at the speed of its first instant. A VM's disk foresaw no event at all.

**Fix:** what is left of a request goes at each new speed, in both kinds of guest.

**Test:** `test_a_slow_disk_ends_with_its_for`.

**Failed tries and cost:** runs in which a disk's speed changes under load have new digests.
