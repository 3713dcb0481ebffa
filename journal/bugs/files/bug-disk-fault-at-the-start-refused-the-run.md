# A disk that failed as the first workers started refused the run

**How it showed.** `test_promises_hold[disk_emptied-23]` failed once with status 2, as for bad input: host1's folder had been
emptied between its join and the unpacking of the scenario's files. One EIO in `scratch/` at that moment did the same.

**Cause.** Whatever a runner threw was reported as an unfit host, and that ends a run in which nothing has been recorded yet.

**Fix.** A disk that fails or fills, and files that have gone, are reported as trouble with the disk, so the host is left out.
Other errors, such as a name that is too long or a lack of descriptors, still refuse the run at once.

**Test.** `a_disk_that_fails_as_the_first_workers_start`, in tests/e2e/test_disk_errors.py.

**Cost.** If every host's disk fails at that moment, the run fails with status 1, not 2.

**Tries at breaking.** Ten errors, at a write, an open, a link or a `mkdir` in the unpacking. `EDQUOT`, `EROFS`, `EIO` and `ENOSPC`
were survived. `ENODEV`, `ENXIO`, `ENOTCONN` and `ETIMEDOUT`, as from a disk that is unplugged or whose server is gone, still refused the
run, and now count as the disk's. `EACCES` and `ENOTDIR` still refuse it, and name the host and the file.
