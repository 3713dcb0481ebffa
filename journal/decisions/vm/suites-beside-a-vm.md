# Public test suites in a process guest, beside a VM

## The problem

A call that answers otherwise than Linux, with no warning, is a wrong result that repeats. 0.10.0 had run LTP and liburing's tests, but had not looked into every difference.

## What was run

Each program ran as root in a process guest, and in a VM if it did not pass there. None ran on the host. LTP's library was changed to leave `oom_score_adj` alone, since it stops when that is ignored.

| Suite | 0.10.0 | After the fixes |
| --- | --- | --- |
| LTP's calls, less those for mounts, eBPF, `ptrace` and the like | 805 of 1,185 passed | 549 of the first 799, where 0.10.0 had 529. [A later run](#ltp-to-its-end) finished. |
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

- `oom_score_adj` is ignored, and /proc lacks `pagemap`, some settings and some lines. `SHM_INFO` counts untouched pages, `RNDGETENTCNT` is unknown, and `MADV_MERGEABLE` succeeds as it does with KSM.
- A ring has no polling thread and defers no completion, and its timeouts end with their process.
- Polling one ring 65,536 times takes quadratic wall time, so liburing's `poll` did not end in 30 s.

## LTP to its end

LTP 20260930 ran again once [capabilities were real](../../bugs/verdict/bug-root-kept-dropped-capabilities.md), with 25 s for each program. The list was made afresh, and 860 of its 1,182 passed in a process guest.
A VM passed 104 of the rest. For 80 of those the run gave a warning, which was not held against the failure. The other 24 were read, and none concerns a file's or a socket's data:

- Four need a later Linux, and three use what docs/limits.md lists: `chattr`, TUN and `ip link set`.
- Four get `EPERM` from `syslog`, `reboot` or `settimeofday`, as in a container.
- Six lack a file or a line of /proc. `SHM_INFO`, `RNDGETENTCNT` and `madvise` are as above.
- Three differences are new, and left: `io_cancel` gives `EINVAL` for a null request, AIO does not overflow an eventfd, and `epoll_ctl` refuses /proc/mounts.

`nice05`, `inotify09`, `gettimeofday02` and `fork09` outlasted the 25 s in both kinds, and `fork14` in a process guest.
