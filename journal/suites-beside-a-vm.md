# Public test suites in a process guest, beside a VM

## The problem

A call that answers otherwise than Linux, with no warning, is a wrong result that repeats. 0.10.0 had run LTP and liburing's tests, but had not looked into every difference.

## What was run

Each program ran as root in a process guest, and in a VM if it did not pass there. None ran on the host. LTP's library was changed to leave `oom_score_adj` alone, since it stops when that is ignored.

| Suite | 0.10.0 | After the fixes |
| --- | --- | --- |
| LTP's calls, less those for mounts, eBPF, `ptrace` and the like | 805 of 1,185 passed | 549 of the first 799, where 0.10.0 had 529. The rest were not run again. |
| liburing | 162 of 276 | 173 |
| pjdfstest, 238 files | Not run | No check failed that a VM passed. |
| fsx, 100,000 operations on the disk and in memory | Not run | Both kinds passed. |
| RocksDB 7.8.3's `db_stress`, 12 runs with 8 kills each | Not run | No fault of simclock's. |

`db_stress` ran nine times as a process guest, buffered, direct and mapped, and three times in a VM. After `SIGKILL` it checked every key against its record.
After power losses, whole or torn, it checked only checksums and that batches were whole, since it does not sync that record. One torn VM stopped on a duplicate in its own unsynced list of file ids,
and passed once each boot removed that list. A first build against Debian's library crashed in both kinds, so it was built whole.

## What was decided

Each difference in which the VM passed went one of three ways.

**Mended.** Checks of arguments in `openat2`, `clone3`, `statx`, `mmap`, `futex`, `shmat`, `prctl`, `capget`, `capset`, `membarrier`, `ioprio_set`, `io_setup`, `sync_file_range`, the timers and file handles. `getcwd` outside the root,
a child's timer slack, room that `ftruncate` gives back, a file that `poll` holds, and pid 1's streams. Of rings: the flags of their setup, the single issuer, `EVENTFD_ASYNC`, a poll that woke itself, a full Unix listener, and which files and buffers may be registered.
`kernel/test_odd_calls_beside_linux.py` compares most of these with a VM.

**Refused by name.** docs/limits.md lists them, and the same file tests their warnings. What came after Linux 6.1 fails as it does there, with no warning, and so do a few calls that many kernels are built without.

**Left, and still silent.**

- Root keeps a capability that it drops. A warning at the drop was weighed, but ordinary programs drop them and never notice. A true fix needs a set of capabilities at every check.
- `oom_score_adj` is ignored, and /proc lacks `pagemap`, some settings and some lines. `SHM_INFO` counts untouched pages, `RNDGETENTCNT` is unknown, and `MADV_MERGEABLE` succeeds as it does with KSM.
- A ring has no polling thread and defers no completion, and its timeouts end with their process.
- Polling one ring 65,536 times takes quadratic wall time, so liburing's `poll` did not end in 30 s.
