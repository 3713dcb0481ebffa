# Compose's networks, limits and open input did nothing

**Showed as:** a service reached one with which it shared no network. One with `ulimits: {nofile: 20}` opened a million files, `pids_limit` stopped no fork, and `chown` worked after `cap_drop: [ALL]`.
A shell that `stdin_open` or `tty` keeps alive in Docker ended at once. Each had only a warning.

**Found by:** [a judge of warnings](../../decisions/scenario/warnings-that-excuse.md), a model.

**Cause:** a guest's `container` had no way to say these things. It needs keys for them, since a run's `records/scenario.yaml` must repeat the run.

**Fix:** it has `ulimits`, `pids_limit`, `cap_drop` and `stdin_open`, which both kinds of guest apply as they start a process. A VM has no control groups, so `pids_limit` is refused there.
Guests whose networks have none in common do not resolve each other's names, and their packets have the fate `partition`.
In a process guest, `RLIMIT_NPROC` bound root and counted all users' threads. It now counts as Linux does.

**Test:** `test_bounds_of_services.py`, in which a VM's Linux enforces the same limits.

**Failed tries and cost:** the networks were first to become partitions from time 0. Reports and `missed_events` take each partition for an event, so they are a list of their own.
The run's description holds that list, so the hops of older runs, in which all services met, are still worked out rightly.
`tty` gives no terminal. That needs a process that copies from the terminal's other side to the output, in both kinds of guest, and each line would lose its writer. It was not built.
A tester of the fix found that `pids_limit` and the networks both stopped our own copying of volumes, and that a process guest could ping without `NET_RAW`. All three are mended.
