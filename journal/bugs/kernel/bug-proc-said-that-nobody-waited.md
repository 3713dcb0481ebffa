# /proc said that nobody waited for a core or a disk

**How it showed.** With four busy processes on one core, `schedstat` gave a wait of 0 and `status` no switches. The load average,
`iowait`, `nice`, `intr` and `procs_blocked` were constant zeros too, `getrusage` had no switches, and no thread was ever in state `D`.

**Fix.** The scheduler counts them where threads join and leave the run queue. A sleep has a kind: interruptible, resting from a spin,
waiting after `vfork`, or waiting for the disk. The last three are load, as on Linux. A core's `iowait` is its idle time while a thread
that left it waits for the disk.

The load average has no timer, which would wake every idle guest each five seconds. Samples that have fallen due are taken just before the
count changes, or when a program asks. That costs one comparison for each sleep and wake-up.

**Oracles.** A VM agrees on switches, state `D`, `iowait` and the load. Its kernel has no `schedstat`, so that is held to arithmetic: time
run and time waited add up to the time that passed.

**Wrong guesses.** The first test waited in `fsync`, where the VM shows no `iowait` and a load of two, since ext4's own thread waits too.
It now waits for reads. Two niced shell loops got only 49 of their 61 s as `nice`: they change nothing, so they rest, and resting
threads are charged on another path.

**Test.** `tests/e2e/kernel/test_scheduler_figures.py`.
