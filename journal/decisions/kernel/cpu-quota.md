# A quota of CPU time

Compose's `cpus: 0.25` was a core at a quarter of the speed. The throughput is the same, but the latency is not. A container answers at full speed and then stalls for 75 ms, which is what sets off timeouts and elections.

| Option | Verdict |
| --- | --- |
| Charge the budget wherever a thread is charged, and end slices by it | Exact, but it adds work to every step of every guest. |
| Use the guest's pause | That stops timers and TCP too. A throttled container still acknowledges data. |
| **A timer that fires when all cores together could have used the rest** | A guest with no quota pays one untaken branch in a dispatch, and one for each woken thread. |

A step's code runs at once and its time is owed afterwards, so a thread can lose its core at any instant. Throttling puts all running threads in the queue, and gives no core to any until the period ends.
The timer's waits shrink as the budget does, down to 20 µs. What a core overruns in that time comes off the next period, as Linux's debt does. A guest with nothing to run has no timer.

Loops that are skipped get their core's idle time, so they had to be told that the idle time of a stall is not theirs.

Linux gives each group's period a random phase, and so do we. With one phase, all replicas would stall together, and a quorum would look far worse than it is.

## A VM

Its kernel has `CONFIG_CFS_BANDWIDTH`, and init puts the programs in a real cgroup, while init itself stays outside. So the VM is an oracle for the model, and `tests/e2e/cpu/test_quota.py` runs the same program and events in both.

## Compose

A container sees all its host's cores, and no Compose file says how many those are. Without a `cpuset` the guest keeps the cores that it had, which is the quota rounded up. More cores make a run slower, and Java and Go size themselves by the same figure.
