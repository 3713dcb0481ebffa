# A VM on a slow disk booted into the run

**Showed as:** programs due at 0 s started at 58 s, and an early `kill` lost half of the scenario's files.

**Cause:** a VM boots in the 100 s of uptime before the run, and copied its `files` at the speed of the scenario's disk.
Nothing checked that it had finished.

**Fix:** every boot has the default disk, and gets the scenario's settings afterwards. Init says when it is ready, and
the run fails if it was not. That takes some 100 GB of `files`, so no test reaches it.

**Test:** `test_a_slow_disk_does_not_delay_the_boot`. **Cost:** none.

**Tries at breaking it:** a VM booted on a disk with `errors: 100%`, and on one with 5 s of latency. `files` that do not
fit the disk failed the run [with the wrong cause](bug-vm-failures-gave-wrong-advice.md).
