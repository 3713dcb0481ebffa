# A VM's large transfer stayed slow after the disk had recovered

**How it showed.** With `disk.bandwidth: 1MBps` for 1 s, a VM's `write` and `fsync` of 60 MB took 16.8 s, and a process guest's 1.1 s. A direct read of 32 MiB took 33 s.

**Found by:** a tester of guests under events (model-run).

**Cause.** The VM's disk gave each of Linux's bios to the queue as one request, and one may hold many megabytes. A request that is queued keeps its time.

**Fix.** A bio joins the queue 256 KiB at a time, and waits between its pieces while the queue is over 2 ms long. The first case now takes 1.4 s.

**Test.** `test_a_large_transfer_is_slow_only_while_the_disk_is`.

**Failed tries and cost.** None failed. Each piece counts towards `iops` and draws its own `errors`, as a process guest's does. Submitting an asynchronous read of over 256 KiB may now
wait, as a write's did already.

**Tries at breaking:** by a tester of the fix, model-run. A VM synced plain, direct and `O_SYNC` writes of 4 KiB to 6 MB through eight kills, with pauses and a disk that slowed and recovered.
No synced file was missing or wrong at the five boots that got as far as checking. One host gave the same digest as two, on which the VM was moved.
